"""The fsspec file system for fairfs:// URLs. The method names and signatures are fsspec's."""
import contextlib
import datetime
import errno
import os
import posixpath
import shutil
import stat
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import PurePosixPath
from typing import Any, NamedTuple

from fsspec import AbstractFileSystem
from fsspec.callbacks import Callback
from fsspec.implementations.local import LocalFileSystem

from fairfs._buffered import BufferedFile, Reader
from fairfs._library import ResolvedPath, map_concurrently
from fairfs._patterns import (
    expand_patterns,
    glob_with_negation,
    has_pattern_characters,
    has_trailing_slash,
    list_paths,
    select_directories,
)
from fairfs._transfers import HAS_CURRENT_RULES, is_single_path, plan_transfer
from fairfs.client import Client
from fairfs.file import File
from fairfs.records import Attributes

_MISSING_ERRORS = (FileNotFoundError, NotADirectoryError)
_PATH_ERROR_NUMBERS = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.EACCES, errno.ENAMETOOLONG)
_TYPE_NAMES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory", stat.S_IFLNK: "link"}
_MAX_CONCURRENT_FILE_COUNT = 32
_MAX_SYMLINK_COUNT = 40
_BUFFER_SIZE = 1 << 20


class ReadError(RuntimeError):
    """A failure of `ls` or `cat`, caused by an OSError. fsspec and Zarr would take that for missing data."""


@contextlib.contextmanager
def _convert_to_read_error(*unconverted_types: type[OSError]) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if isinstance(error, (*_MISSING_ERRORS, *unconverted_types)):
            raise
        raise ReadError(str(error)) from error


@contextlib.contextmanager
def _suppress_path_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _PATH_ERROR_NUMBERS:
            raise


def _describe_entry(path: str, attributes: Attributes) -> dict[str, Any]:
    return {
        "name": path,
        "type": _TYPE_NAMES.get(stat.S_IFMT(attributes.mode), "other"),
        "size": attributes.size,
        "mode": attributes.mode,
        "uid": attributes.uid,
        "gid": attributes.gid,
        "ino": attributes.inode,
        "mtime": attributes.modification_time_ns / 1e9,
    }


class _Move(NamedTuple):
    source: str
    destination: str
    depth: int = 0  # The number of components of `destination` below the path that the caller has named.


def _make_entry_path(directory: ResolvedPath, name: str) -> ResolvedPath:
    return ResolvedPath(posixpath.join(directory, name), directory.directory_inode, name)


def _check_moves(moves: list[_Move]) -> None:
    """Raise an error if one move could replace a file that another one moves."""
    paths = [[PurePosixPath(posixpath.normpath(path)) for path in move[:2]] for move in moves]
    sources = {source for source, _ in paths}
    source_counts = Counter(ancestor for source in sources for ancestor in source.parents)
    destination_counts = Counter(destination for _, destination in paths)
    for source, destination in paths:
        is_in_source = source != destination and not sources.isdisjoint([destination, *destination.parents])
        has_other_source = source_counts[destination] > (destination in source.parents)
        if destination_counts[destination] > 1 or is_in_source or has_other_source:
            message = "the destination is repeated, lies in a source, or contains another source"
            raise OSError(errno.EINVAL, message, str(source), None, str(destination))


def _are_paired(sources: Any, destinations: Any) -> bool:
    return all(isinstance(paths, (list, tuple)) for paths in (sources, destinations)) and len(sources) > 1


def _pair_lists(
    filesystem: AbstractFileSystem, sources: Any, destinations: Any, recursive: bool, max_depth: int | None
) -> list[tuple[str, str]]:
    """fsspec 2022.11 sorts the sources but not the destinations, which swaps the files' contents."""
    paths = [path for source in list_paths(sources) for path in expand_patterns(filesystem, source)]
    if len(paths) != len(destinations):
        raise ValueError(f"there are {len(paths)} sources but {len(destinations)} destinations")
    if recursive and not set(paths).issuperset(expand_patterns(filesystem, paths, True, max_depth)):
        raise ValueError("the list of destinations does not cover the entries of a source directory")
    return list(zip(paths, destinations))


def _transfer_pairs(
    transfer_file: Callable[..., None], pairs: list[tuple[str, str]], options: dict[str, Any]
) -> None:
    callback = Callback.as_callback(options.pop("callback", None))
    options.pop("maxdepth", None)
    callback.set_size(len(pairs))
    for source, destination in callback.wrap(pairs):
        file_options = dict(options)
        callback.branch(source, destination, file_options)
        transfer_file(source, destination, **file_options)


class FairfsFileSystem(AbstractFileSystem):
    """The options are those of `Client`. With `auto_mkdir`, creating a file creates its parents."""

    protocol = "fairfs"
    root_marker = "/"

    def __init__(
        self,
        config_path: str | None = None,
        job: str = "",
        timeout_s: float | None = None,
        thread_count: int = 1,
        auto_mkdir: bool = True,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self.client = Client(config_path, job=job, timeout_s=timeout_s, thread_count=thread_count)
        self.auto_mkdir = auto_mkdir

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return "/" + super()._strip_protocol(path).lstrip("/")

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        return _describe_entry(path, self.client.stat(path))

    def ls(self, path: str, detail: bool = False, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        with _convert_to_read_error(PermissionError):
            try:
                entries = {
                    posixpath.join(path, name): attributes
                    for name, attributes in self.client.list_directory(path).items()
                }
            except NotADirectoryError:
                entries = {path: self.client.stat(path)}
            if not detail:
                return list(entries)
            descriptions = []
            for name, attributes in entries.items():
                with contextlib.suppress(*_MISSING_ERRORS):  # The entry has been renamed or removed since.
                    if not attributes.is_size_exact:
                        attributes = self.client.stat(name, follow_symlink=False)
                    descriptions.append(_describe_entry(name, attributes))
            return descriptions

    def _get_type(self, path: str) -> str | None:
        """Unlike fsspec's defaults, this does not report an unreachable file as a missing one."""
        try:
            return self.info(path)["type"]
        except _MISSING_ERRORS:
            return None

    def exists(self, path: str, **options: Any) -> bool:
        return self._get_type(path) is not None

    def lexists(self, path: str, **options: Any) -> bool:
        try:
            self.client.stat(self._strip_protocol(path), follow_symlink=False)
        except _MISSING_ERRORS:
            return False
        return True

    def islink(self, path: str) -> bool:
        attributes = self._find_attributes(self._strip_protocol(path), follow_symlink=False)
        return attributes is not None and stat.S_ISLNK(attributes.mode)

    def _check_trailing_slashes(self, paths: Any) -> None:
        """fsspec drops a trailing slash, and would then remove or replace a file of that name."""
        for path in filter(has_trailing_slash, list_paths(paths)):
            if self._get_type(path) not in (None, "directory"):
                raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), os.fspath(path))

    def isfile(self, path: str) -> bool:
        return self._get_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._get_type(path) == "directory"

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        if create_parents:
            self.client.make_directories(self._parent(path))
        self.client.make_directory(self._strip_protocol(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if exist_ok:
            self.client.make_directories(self._strip_protocol(path))
        else:
            self.mkdir(path)

    def rmdir(self, path: str) -> None:
        self.client.remove_directory(self._strip_protocol(path))

    def rm_file(self, path: str) -> None:
        self._check_trailing_slashes(path)
        try:
            self.client.unlink(self._strip_protocol(path))
        except IsADirectoryError:
            self.rmdir(path)

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Unlike fsspec's default, this removes a symlink itself, and nothing in its target."""
        self._check_trailing_slashes(path)
        paths = expand_patterns(self, path)
        missing_count = 0
        for entry_path in sorted(paths, reverse=True):
            try:
                if recursive:
                    self._remove_tree(entry_path, maxdepth)
                else:
                    self.rm_file(entry_path)
            except FileNotFoundError:
                missing_count += 1
                if not recursive or missing_count == len(paths):
                    raise

    def glob(self, path: str, *arguments: Any, **options: Any) -> Any:
        def find_matches(pattern: str) -> Any:
            return AbstractFileSystem.glob(self, pattern, *arguments, **options)

        if not has_pattern_characters(path):
            return find_matches(path)
        matches = glob_with_negation(find_matches, self._strip_protocol(path))
        return select_directories(self, matches) if has_trailing_slash(path) else matches

    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> Any:
        """fsspec's `copy` and `get` find their sources with this."""
        if not has_pattern_characters(path):
            return super().expand_path(path, recursive, maxdepth, **options)
        return expand_patterns(self, path, recursive, maxdepth)

    def _plan_copy(
        self, source: Any, filesystem: AbstractFileSystem, destination: Any, recursive: bool, max_depth: Any
    ) -> list[tuple[str, str]] | None:
        """Return the pairs of a `copy` or `get` to `filesystem`, or None if `destination` lists them."""
        if _are_paired(source, destination):
            return _pair_lists(self, source, destination, recursive, max_depth)
        if not is_single_path(destination):
            return None
        return plan_transfer(self, source, filesystem, destination, recursive, max_depth, HAS_CURRENT_RULES)

    def copy(
        self, path1: Any, path2: Any, recursive: bool = False, *arguments: Any, **options: Any
    ) -> None:
        # The positions of `maxdepth` and `on_error` depend on fsspec's release.
        max_depth = next((value for value in arguments if isinstance(value, int)), options.get("maxdepth"))
        on_error = next((value for value in arguments if isinstance(value, str)), options.get("on_error"))
        pairs = self._plan_copy(path1, self, path2, recursive, max_depth)
        if pairs is None:
            return super().copy(path1, path2, recursive, *arguments, **options)
        self._check_sources_are_kept(pairs)
        if on_error is None and recursive and is_single_path(path1):
            on_error = "ignore"
        ignored_errors = (FileNotFoundError,) if on_error == "ignore" else ()

        def copy_file(source: str, destination: str, **file_options: Any) -> None:
            with contextlib.suppress(*ignored_errors):
                self.cp_file(source, destination, **file_options)

        _transfer_pairs(copy_file, pairs, options)

    def _check_sources_are_kept(self, pairs: list[tuple[str, str]]) -> None:
        """Raise an error if a copy would replace a file that another pair reads."""
        if len(pairs) < 2:
            return

        def find_file_inodes(paths: Any) -> list[int | None]:
            def find_inode(path: str) -> int | None:
                attributes = None
                with _suppress_path_errors():
                    attributes = self.client.stat(self._strip_protocol(path))
                return attributes.inode if attributes and stat.S_ISREG(attributes.mode) else None

            return map_concurrently(find_inode, paths, _MAX_CONCURRENT_FILE_COUNT)

        sources, destinations = zip(*pairs)
        replaced_paths = dict(zip(find_file_inodes(destinations), destinations))
        replaced_paths.pop(None, None)
        for inode in find_file_inodes(sources) if replaced_paths else []:
            if inode in replaced_paths:
                raise shutil.SameFileError(errno.EINVAL, "the destination is a source", replaced_paths[inode])

    def get(
        self, rpath: Any, lpath: Any, recursive: bool = False, callback: Any = None, **options: Any
    ) -> None:
        options["callback"] = Callback.as_callback(callback)
        pairs = self._plan_copy(rpath, LocalFileSystem(), lpath, recursive, options.get("maxdepth"))
        if pairs is None:
            return super().get(rpath, lpath, recursive, **options)
        _transfer_pairs(self.get_file, pairs, options)

    def put(
        self, lpath: Any, rpath: Any, recursive: bool = False, callback: Any = None, **options: Any
    ) -> None:
        """fsspec's default would upload `run1` for the local path `run[1]`, and can drop trailing slashes."""
        self._check_trailing_slashes(rpath)
        local_filesystem = LocalFileSystem()
        options["callback"] = Callback.as_callback(callback)
        max_depth = options.get("maxdepth")
        if is_single_path(rpath):
            pairs = plan_transfer(local_filesystem, lpath, self, rpath, recursive, max_depth)
        elif recursive and is_single_path(lpath):
            pairs = list(zip(expand_patterns(local_filesystem, lpath, True, max_depth), rpath, strict=True))
        else:
            pairs = _pair_lists(local_filesystem, lpath, rpath, recursive, max_depth)
        _transfer_pairs(self.put_file, pairs, options)

    def get_file(self, rpath: str, lpath: Any, *arguments: Any, **options: Any) -> None:
        if isinstance(lpath, (str, bytes, os.PathLike)):
            self._check_distinct_files(lpath, rpath)
            if not os.path.isdir(parent := os.path.dirname(os.path.abspath(lpath))) and self.exists(rpath):
                os.makedirs(parent, exist_ok=True)  # fsspec 2022.11 does not.
        super().get_file(rpath, lpath, *arguments, **options)

    def put_file(self, lpath: Any, rpath: str, *arguments: Any, **options: Any) -> None:
        with contextlib.suppress(*_MISSING_ERRORS):
            self._check_distinct_files(lpath, rpath)
        super().put_file(lpath, rpath, *arguments, **options)

    def _check_distinct_files(self, local_path: Any, path: str) -> None:
        """Raise an error if `local_path` is the file `path` in a mount: fsspec would truncate it first."""
        path = self._strip_protocol(path)
        if os.path.isfile(local_path) and self._is_mounted_at(local_path, path):
            raise shutil.SameFileError(errno.EINVAL, "the source and destination are one file", path)

    def _is_mounted_at(self, local_path: Any, path: str) -> bool:
        attributes, status = self.client.stat(path), os.stat(local_path)
        # Another file system may have that inode number. The change time may advance between the calls.
        return status.st_ino == attributes.inode and (
            attributes.change_time_ns <= status.st_ctime_ns <= self.client.stat(path).change_time_ns
        )

    def _check_symlink_may_replace(self, source: str, destination: str) -> None:
        """A symlink replaces a file only if it is known to lead elsewhere, also through any mount."""
        with _suppress_path_errors():
            replaced = self.client.stat(destination, follow_symlink=False)
            if not stat.S_ISREG(replaced.mode) or not self._is_symlink(source):
                return
            target = None
            with _suppress_path_errors():
                target = self.client.stat(source)
            outside_path = self._find_outside_path(source)
            is_local = outside_path is not None and outside_path[0] == "/" and os.path.exists(outside_path)
            if (target and target.inode == replaced.inode) or (
                is_local and self._is_mounted_at(outside_path, destination)
            ):
                raise shutil.SameFileError(errno.EINVAL, "the source is a symlink to the destination", source)
            if outside_path is not None and not is_local and not (target and outside_path[0] == "/"):
                message = "the source may be a symlink to the destination; remove the destination first"
                raise shutil.SameFileError(errno.EINVAL, message, source)

    def _find_outside_path(self, path: str) -> str | None:
        """Return the rest of the path at which the kernel leaves a mount when it follows the symlink `path`.

        It is absolute, or begins with `..` and is relative to a mount point. A bind mount can begin at any
        directory, so each `..` may leave the mount unless the target exists.
        """
        parents: list[str] = []
        *names, last_name = path.split("/")
        is_in_target, symlink_count = False, 0  # The client resolves the directory inside the file system.
        first_ascent = None
        with _suppress_path_errors():
            while (names or not is_in_target) and symlink_count <= _MAX_SYMLINK_COUNT:
                if not names:
                    names, is_in_target = [last_name], True
                name = names.pop(0)
                entry = "/".join(["", *parents, name])
                if name == "..":
                    if is_in_target:
                        first_ascent = first_ascent or "/".join([name, *names])
                        if not parents:
                            return first_ascent
                    del parents[-1:]
                elif name in ("", "."):
                    continue
                elif not self._is_symlink(entry):
                    parents.append(name)
                else:
                    target = self.client.read_link(entry)
                    if target.startswith("/"):
                        if is_in_target:
                            return "/".join([target, *names])
                        parents = []
                    names[:0] = target.split("/")
                    symlink_count += 1
            return None
        return first_ascent

    def _is_symlink(self, path: str) -> bool:
        return stat.S_ISLNK(self.client.stat(path, follow_symlink=False).mode)

    def _is_real_directory(self, path: str) -> bool:
        return stat.S_ISDIR(self.client.stat(path, follow_symlink=False).mode)

    def _remove_tree(self, path: str, max_depth: int | None) -> None:
        if max_depth is None:
            return self.client.remove_tree(path)
        if max_depth > 0 and self._is_real_directory(path):
            for name in self.client.list_directory(path):
                self._remove_tree(posixpath.join(path, name), max_depth - 1)
        self.rm_file(path)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, **options: Any) -> None:
        """Move by atomic renames only. fsspec's default copies, and then removes whatever the source has."""
        self._check_trailing_slashes(list_paths(path1) + list_paths(path2))
        moves = self._plan_moves(path1, path2)
        _check_moves(moves)
        for move in moves:
            self._move_entry(move.source, self._prepare_parents(move), follows_symlink=move.depth == 0)

    def _prepare_parents(self, move: _Move) -> str:
        """Below the named destination, refuse a symlink and copy the permissions of a missing directory.

        Return `move.destination` as an entry of the parent that was checked.
        """
        path = PurePosixPath(move.destination)
        source_parents = PurePosixPath(posixpath.normpath(move.source)).parents
        if self.auto_mkdir and path.parents:
            self.client.make_directories(str(path.parents[max(move.depth - 1, 0)]))
        if move.depth <= 1:
            return move.destination
        entry = str(path.parents[move.depth - 2])
        for index in reversed(range(move.depth - 1)):
            if self.auto_mkdir and not self._find_attributes(entry, follow_symlink=False):
                with contextlib.suppress(FileExistsError):
                    directory = self._create_directory_like(str(source_parents[index]), entry)
                    # The source's ancestor may be read-only.
                    permissions = stat.S_IMODE(self.client.stat(directory).mode) | stat.S_IRWXU
                    self.client.set_attributes(directory, permissions=permissions)
            entry = _make_entry_path(self._resolve_directory(entry), path.parts[-1 - index])
        return entry

    def _find_attributes(self, path: str, follow_symlink: bool) -> Attributes | None:
        try:
            return self.client.stat(path, follow_symlink=follow_symlink)
        except _MISSING_ERRORS:
            return None

    def _resolve_directory(self, path: str, follow_symlink: bool = False) -> ResolvedPath:
        attributes = self.client.stat(path, follow_symlink=follow_symlink)
        if not stat.S_ISDIR(attributes.mode):
            raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), str(path))
        return ResolvedPath(path, attributes.inode)

    def _plan_moves(self, path1: Any, path2: Any) -> list[_Move]:
        """Return the path and the new path of each entry."""
        sources = self._find_move_sources(path1)
        if isinstance(path2, (list, tuple)):
            return [_Move(*paths) for paths in zip(sources, self._strip_protocol(list(path2)), strict=True)]
        destination = self._strip_protocol(path2)
        if len(sources) == 1:
            is_into_directory = has_trailing_slash(path2)
            if sources[0] == self._strip_protocol(path1) and self._is_real_directory(sources[0]):
                is_into_directory &= self.isdir(destination) and not has_trailing_slash(path1)
            else:
                is_into_directory |= self.isdir(destination)
            if not is_into_directory:
                return [_Move(sources[0], destination)]
        paths = set(map(PurePosixPath, sources))
        top_paths = sorted(str(path) for path in paths if paths.isdisjoint(path.parents))
        # `relpath` normalizes its arguments, and would lead out of `destination` if `parent` had not been.
        parent = posixpath.commonpath([posixpath.dirname(posixpath.normpath(path)) for path in top_paths])
        relative_paths = {path: posixpath.relpath(path, parent) for path in top_paths}
        return [
            _Move(path, posixpath.join(destination, relative_path), len(PurePosixPath(relative_path).parts))
            for path, relative_path in relative_paths.items()
        ]

    def _find_move_sources(self, path: Any) -> list[str]:
        if isinstance(path, (list, tuple)):
            return [source for item in path for source in self._find_move_sources(item)]
        return expand_patterns(self, path)

    def _move_entry(
        self, source: str, destination: str, follows_symlink: bool, source_inodes: tuple[int, ...] = ()
    ) -> None:
        """Rename, or merge a directory into an existing one, as fsspec's `copy` does."""
        self._check_symlink_may_replace(source, destination)
        try:
            return self.client.rename(source, destination)
        except OSError as error:
            if error.errno not in (errno.EXDEV, errno.ENOTEMPTY, errno.ENOTDIR):
                raise
            existing = self._find_attributes(destination, follow_symlink=True)
            is_directory = existing is not None and stat.S_ISDIR(existing.mode)
            if not (is_directory or error.errno == errno.EXDEV) or not self._is_real_directory(source):
                raise
        old_directory = self._resolve_directory(source)
        if is_directory:
            new_directory = self._resolve_directory(destination, follows_symlink)
        else:
            self.client.list_directory(old_directory)  # If unreadable, it would lose its user attributes.
            new_directory = self._create_directory_like(old_directory, destination)
        if new_directory.directory_inode in source_inodes:
            message = "the destination is the source directory"
            raise OSError(errno.EINVAL, message, str(source), None, str(destination))
        source_inodes += (old_directory.directory_inode,)
        for name in self.client.list_directory(old_directory):
            paths = _make_entry_path(old_directory, name), _make_entry_path(new_directory, name)
            self._move_entry(*paths, follows_symlink=False, source_inodes=source_inodes)
        self.client.remove_directory(source)

    def _create_directory_like(self, source: str, destination: str) -> ResolvedPath:
        """The permissions precede the entries, because a repeated `mv` merges into `destination` as it is."""
        directory = ResolvedPath(destination, self.client.make_directory(destination, 0o700))
        try:
            self.client.copy_permissions(source, directory)
        except BaseException:
            self.client.remove_directory(destination)
            raise
        return directory

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        source_info = self.info(path1)
        if source_info["type"] == "directory":
            return self.makedirs(path2, exist_ok=True)
        if self.exists(path2) and self.info(path2)["ino"] == source_info["ino"]:
            raise shutil.SameFileError(errno.EINVAL, "the source and destination are one file", path2)
        with self._open_raw(path1, "rb") as source, self._open_raw(path2, "wb") as destination:
            while data := source.read(self.blocksize):
                destination.write(data)

    def open(self, path: str, *arguments: Any, **options: Any) -> Any:
        self._check_trailing_slashes(path)
        return super().open(path, *arguments, **options)

    def _open_raw(self, path: str, mode: str) -> File:
        self._check_trailing_slashes(path)
        try:
            return self.client.open(self._strip_protocol(path), mode)
        except FileNotFoundError:
            if "r" in mode or not self.auto_mkdir:
                raise
        self.client.make_directories(self._parent(path))
        return self.client.open(self._strip_protocol(path), mode)

    def _open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        autocommit: bool = True,
        **options: Any,
    ) -> File | BufferedFile:
        if not autocommit:
            raise NotImplementedError("fairfs has no transactions; write to a temporary name and rename it")
        file = self._open_raw(path, mode)
        # A buffer would repeat an append that was interrupted or timed out, but took effect.
        if block_size == 0 or "a" in mode:
            return file
        return (BufferedFile if file.writable() else Reader)(file, block_size or _BUFFER_SIZE)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        with self._open_raw(path, "rb") as file:
            size = file.size
            offset, clipped_end, _ = slice(start, end).indices(size)
            if end is None or end > size:
                return file._read_to_end(max(offset, start or 0), size, end)
            return file.read_at(offset, max(clipped_end - offset, 0))

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """`on_error` covers only missing files: Zarr would fill in a chunk that failed for another reason."""
        paths = expand_patterns(self, path, recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            with _convert_to_read_error(IsADirectoryError):
                return self.cat_file(path, **options)

        def read_file(file_path: str) -> bytes | OSError:
            try:
                return self.cat_file(file_path, **options)
            except (*_MISSING_ERRORS, IsADirectoryError) as error:
                if on_error == "raise":
                    raise
                return error

        results = map_concurrently(read_file, paths, _MAX_CONCURRENT_FILE_COUNT)
        return {
            file_path: result
            for file_path, result in zip(paths, results)
            if on_error == "return" or isinstance(result, bytes)
        }

    def pipe_file(self, path: str, value: Any, mode: str = "overwrite", **options: Any) -> None:
        with self._open_raw(path, "xb" if mode == "create" else "wb") as file:
            file.write(value)

    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        values = path if isinstance(path, dict) else {os.fspath(path): value}
        map_concurrently(
            lambda name: self.pipe_file(name, values[name], **options), values, _MAX_CONCURRENT_FILE_COUNT
        )
