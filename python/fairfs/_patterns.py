"""Expands the path patterns of the fsspec file system."""
import errno
import fnmatch
import glob
import os
import posixpath
import re
from collections.abc import Callable
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.local import LocalFileSystem

_PATTERN_TOKEN = re.compile(r"\[(?:![^/]|[^!/])[^\]/]*\]|\*\*/?|.", re.DOTALL)
_WILDCARD_EXPRESSIONS = {"**/": "(?:.*/)?", "**": ".*", "*": "[^/]*", "/": "/"}


def list_paths(path: Any) -> list[Any]:
    return list(path) if isinstance(path, (list, tuple, set)) else [path]


def has_pattern_characters(path: Any) -> bool:
    return any(glob.has_magic(os.fspath(item)) for item in list_paths(path))


def has_trailing_slash(path: Any) -> bool:
    return os.fspath(path).endswith("/")


def _is_real_directory(filesystem: AbstractFileSystem, path: str) -> bool:
    if isinstance(filesystem, LocalFileSystem):
        return os.path.isdir(path) and not os.path.islink(path)
    return bool(filesystem.isdir(path)) and not filesystem.islink(path)


def select_directories(filesystem: AbstractFileSystem, matches: Any) -> Any:
    """`matches` is a result of `glob`. A symlink to a directory is not selected."""
    return _filter_matches(matches, lambda path: _is_real_directory(filesystem, path))


def _filter_matches(matches: Any, is_selected: Callable[[str], Any]) -> Any:
    paths = list(filter(is_selected, matches))
    return {path: matches[path] for path in paths} if isinstance(matches, dict) else paths


def _is_character_class(token: str) -> bool:
    return token.startswith("[")  # fsspec takes an unclosed bracket for a class too.


def glob_with_negation(find_matches: Callable[[str], Any], pattern: str) -> Any:
    """`find_matches` is fsspec's `glob`, which in 2022.11 takes `[!g]` for `!` or `g`, and `[?]` for `.`."""
    tokens = _PATTERN_TOKEN.findall(re.sub("/+", "/", pattern))
    if "?" not in tokens and not any(map(_is_character_class, tokens)):  # Its `?` also matches a slash.
        return find_matches(pattern)
    matches = find_matches("".join("?" if _is_character_class(token) else token for token in tokens))
    expression = "".join(
        _WILDCARD_EXPRESSIONS.get(token) or "(?!/)" + re.sub(r"\\[Zz]$", "", fnmatch.translate(token))
        for token in tokens
    )
    return _filter_matches(matches, lambda path: re.fullmatch(expression, path, re.DOTALL))


def _match_pattern(filesystem: AbstractFileSystem, pattern: Any) -> list[str]:
    """The longest existing prefix of `pattern` is literal, and so is a rest without `*` or `?`."""
    path = filesystem._strip_protocol(pattern)
    has_entry = os.path.lexists if isinstance(filesystem, LocalFileSystem) else filesystem.lexists
    if not re.search("[*?]", path):
        return [path]
    prefix = path
    while glob.has_magic(prefix) and not has_entry(prefix):
        prefix = posixpath.dirname(prefix)
    suffix = path.removeprefix(prefix)
    if not re.search("[*?]", suffix):
        return [path]
    # fsspec's patterns have no escape character.
    matches = glob_with_negation(filesystem.glob, re.sub(r"[*\[]", "?", prefix) + suffix)
    matches = [match for match in matches if match.startswith(prefix)]
    return list(select_directories(filesystem, matches)) if has_trailing_slash(pattern) else matches


def expand_patterns(
    filesystem: AbstractFileSystem, path: Any, recursive: bool = False, max_depth: int | None = None
) -> list[str]:
    """Unlike fsspec's `expand_path`, this does not take the Zarr store `run[1]` for a pattern of `run1`."""
    paths: set[str] = set()
    for item in list_paths(path):
        for match in _match_pattern(filesystem, item):
            if recursive:
                paths.update(filesystem.find(match, maxdepth=max_depth, withdirs=True))
            if not recursive or filesystem.exists(match):
                paths.add(match)
    if not paths:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
    return sorted(paths)
