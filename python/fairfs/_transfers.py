"""Chooses the destinations of fsspec's `copy`, `get` and `put`, by the rules of its releases since 2023.

fsspec's own code takes a name with brackets for a pattern, and earlier releases ignore a source's slash.
"""
import os
import posixpath
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations import local

from fairfs._patterns import expand_patterns, has_trailing_slash

# Without a slash, `copy` and `get` of earlier releases merge a directory into an existing one.
COPY_NESTS_DIRECTORIES = hasattr(local, "trailing_sep")


def is_single_path(path: Any) -> bool:
    return isinstance(path, (str, os.PathLike))


def is_literal(filesystem: AbstractFileSystem, path: Any) -> bool:
    return is_single_path(path) and expand_patterns(filesystem, path) == [filesystem._strip_protocol(path)]


def plan_transfer(
    source_filesystem: AbstractFileSystem,
    source: Any,
    destination_filesystem: AbstractFileSystem,
    destination: Any,
    recursive: bool,
    max_depth: int | None,
    nests_directory: bool = True,
) -> list[tuple[str, str]]:
    """Return the path of each file and directory with that of its copy, parents first.

    `nests_directory` says whether an existing `destination` without a slash receives a directory by name.
    """
    top_paths = expand_patterns(source_filesystem, source)
    is_into_directory = len(top_paths) > 1 or has_trailing_slash(destination)
    if is_literal(source_filesystem, source) and source_filesystem.isdir(top_paths[0]):
        is_into_directory |= nests_directory and destination_filesystem.isdir(destination)
        is_into_directory &= posixpath.basename(os.fspath(source)) not in ("", ".", "..")
    else:
        is_into_directory |= destination_filesystem.isdir(destination)
    # `relpath` normalizes its arguments, and would lead out of `destination` if `root` had not been.
    roots = [posixpath.normpath(path) for path in top_paths]
    root = posixpath.commonpath([posixpath.dirname(path) if is_into_directory else path for path in roots])
    paths = expand_patterns(source_filesystem, source, recursive, max_depth)
    if not recursive or max_depth is not None:
        # Only the directories above `max_depth` are copied. Nothing else creates the parents of the files.
        listed_paths = set(top_paths) if recursive else set()
        if recursive and max_depth is not None and max_depth > 1:
            listed_paths.update(expand_patterns(source_filesystem, source, recursive, max_depth - 1))
        paths = [path for path in paths if path in listed_paths or not source_filesystem.isdir(path)]
    top_copy = destination_filesystem._strip_protocol(destination)
    names = [posixpath.relpath(path, root) for path in paths]
    copies = [top_copy if name == "." else posixpath.join(top_copy, name) for name in names]
    return list(zip(paths, copies))
