"""Chooses the destinations of fsspec's `copy`, `get` and `put`, by the rules of its releases since 2023.

fsspec's own code replaces the common prefix of the paths as text. That merges directories, and leads out of
the destination after `..`.
"""
import errno
import os
import posixpath
from pathlib import PurePosixPath
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations import local

from fairfs._patterns import expand_patterns, has_trailing_slash, list_paths

# Without a slash, `copy` and `get` of earlier releases merge a directory into an existing one. They also keep
# the paths of a list below their common parent, and give a pattern's only file the destination's name.
HAS_CURRENT_RULES = hasattr(local, "trailing_sep")
_DOT_NAMES = ("", ".", "..")


def is_single_path(path: Any) -> bool:
    return isinstance(path, (str, os.PathLike))


def is_literal(filesystem: AbstractFileSystem, path: Any) -> bool:
    return is_single_path(path) and expand_patterns(filesystem, path) == [filesystem._strip_protocol(path)]


def _list_copied_paths(
    filesystem: AbstractFileSystem, top_path: str, recursive: bool, max_depth: int | None
) -> list[str]:
    if not recursive:
        return [] if filesystem.isdir(top_path) else [top_path]

    def find_paths(depth: int | None) -> set[str]:
        return {top_path, *filesystem.find(top_path, maxdepth=depth, withdirs=True)}

    if not filesystem.exists(top_path):
        return []
    if max_depth is None:
        return sorted(find_paths(None))
    # Only the directories above `max_depth` are copied. Nothing else creates the parents of the files.
    listed_paths = find_paths(max_depth - 1) if max_depth > 1 else {top_path}
    paths = sorted(find_paths(max_depth))
    return [path for path in paths if path in listed_paths or not filesystem.isdir(path)]


def _choose_top_names(
    filesystem: AbstractFileSystem, source: Any, is_into_directory: bool, nests_directory: bool
) -> dict[str, str]:
    """Map each path that `source` selects to its copy, relative to the destination."""
    top_paths = expand_patterns(filesystem, source)
    if is_literal(filesystem, source):
        is_nested = nests_directory if filesystem.isdir(top_paths[0]) else is_into_directory
        is_nested &= posixpath.basename(os.fspath(source)) not in _DOT_NAMES
        return {top_paths[0]: posixpath.basename(top_paths[0]) if is_nested else "."}
    if HAS_CURRENT_RULES and not is_single_path(source):
        names = {path: posixpath.basename(path) for path in top_paths}
        return {path: "." if name in _DOT_NAMES else name for path, name in names.items()}
    if len(top_paths) == 1 and not (HAS_CURRENT_RULES or is_into_directory or filesystem.isdir(top_paths[0])):
        return {top_paths[0]: "."}
    # `relpath` normalizes its arguments, and would lead out of the destination if `root` had not been.
    parents = [posixpath.dirname(posixpath.normpath(path)) for path in top_paths]
    if is_single_path(source) and posixpath.basename(filesystem._strip_protocol(source)) == "**":
        # This also matches the directory whose contents it stands for.
        directory = posixpath.dirname(filesystem._strip_protocol(source))
        if directory in top_paths:
            parents = [posixpath.normpath(directory)]
    root = posixpath.commonpath(parents)
    return {path: posixpath.relpath(path, root) for path in top_paths}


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
    for filesystem, paths in (source_filesystem, source), (destination_filesystem, destination):
        for path in filter(has_trailing_slash, list_paths(paths)):
            if filesystem.isfile(path):
                raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), os.fspath(path))
    has_slash = has_trailing_slash(destination)
    is_into_directory = has_slash or destination_filesystem.isdir(destination)
    nests_directory = has_slash or (is_into_directory and nests_directory)
    top_copy = destination_filesystem._strip_protocol(destination)
    sources: dict[str, str] = {}
    for top_path, top_name in _choose_top_names(
        source_filesystem, source, is_into_directory, nests_directory
    ).items():
        for path in _list_copied_paths(source_filesystem, top_path, recursive, max_depth):
            name = posixpath.normpath(posixpath.join(top_name, posixpath.relpath(path, top_path)))
            copy = top_copy if name == "." else posixpath.join(top_copy, name)
            other_path = sources.setdefault(copy, path)
            if PurePosixPath(other_path) != PurePosixPath(path):
                raise OSError(errno.EINVAL, f"both would be copied to {copy}", other_path, None, path)
    if recursive and not sources:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), source)
    return [(sources[copy], copy) for copy in sorted(sources)]
