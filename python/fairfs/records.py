"""The values that a client returns."""
from dataclasses import dataclass


@dataclass(frozen=True)
class Attributes:
    inode: int
    mode: int  # As st_mode, with the type.
    link_count: int
    uid: int
    gid: int
    size: int
    is_size_exact: bool  # Only a listing returns lower bounds.
    access_time_ns: int
    modification_time_ns: int
    change_time_ns: int


@dataclass(frozen=True)
class Layout:
    """Zero leaves the choice to the file system."""

    stripe_unit: int = 0
    stripe_count: int = 0


@dataclass(frozen=True)
class Usage:
    capacity_bytes: int
    free_bytes: int
    file_count: int
