"""The declarations of fairfs.h, and calls that raise OSError and that signals can interrupt."""
import contextlib
import ctypes
import errno
import functools
import operator
import os
import queue
import sys
import threading
from collections.abc import Callable, Iterable
from ctypes import POINTER, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any, TypeVar

from fairfs.records import Attributes, Layout

Path = str | os.PathLike[str]
Item = TypeVar("Item")
_ANY_CONTIGUOUS = 0x98  # PyBUF_ANY_CONTIGUOUS: in C or Fortran order.
NO_TIMEOUT = 2**63 - 1
_ROOT_INODE = 1
_LIBC = ctypes.CDLL(None)
_Mutex = c_uint64 * 8  # Holds a pthread_mutex_t, for which zeros are PTHREAD_MUTEX_INITIALIZER.


class ClientOptions(ctypes.Structure):
    _fields_ = [
        ("config_path", c_char_p),
        ("job", c_char_p),
        ("thread_count", c_uint32),
        ("timeout_ms", c_int64),
    ]


class CallOptions(ctypes.Structure):
    _fields_ = [("timeout_ms", c_int64), ("cancellation", c_void_p)]


class RawAttributes(ctypes.Structure):
    _fields_ = [
        ("inode", c_uint64),
        ("mode", c_uint32),
        ("link_count", c_uint32),
        ("uid", c_uint32),
        ("gid", c_uint32),
        ("size", c_uint64),
        ("is_size_exact", c_int),
        ("access_time_ns", c_int64),
        ("modification_time_ns", c_int64),
        ("change_time_ns", c_int64),
    ]

    def convert(self) -> Attributes:
        values = {field[0]: getattr(self, field[0]) for field in self._fields_}
        values["is_size_exact"] = bool(self.is_size_exact)
        return Attributes(**values)


class AttributeChanges(ctypes.Structure):
    _fields_ = [
        ("mode", POINTER(c_uint32)),
        ("uid", POINTER(c_uint32)),
        ("gid", POINTER(c_uint32)),
        ("access_time_ns", POINTER(c_int64)),
        ("modification_time_ns", POINTER(c_int64)),
    ]


class RawLayout(ctypes.Structure):
    _fields_ = [("stripe_unit", c_uint32), ("stripe_count", c_uint32)]


class RawUsage(ctypes.Structure):
    _fields_ = [("capacity_bytes", c_uint64), ("free_bytes", c_uint64), ("file_count", c_uint64)]


class OpenOptions(ctypes.Structure):
    _fields_ = [("job", c_char_p), ("layout", POINTER(RawLayout)), ("write_behind_bytes", c_uint64)]


EntryVisitor = ctypes.CFUNCTYPE(c_int, c_void_p, c_char_p, POINTER(RawAttributes))

# The parameters between the client or file and the call options.
_OPERATIONS: dict[str, list[Any]] = {
    "remove_tree": [c_char_p],
    "unlink": [c_char_p],
    "link": [c_char_p, c_char_p],
    "make_symlink": [c_char_p, c_char_p],
    "read_link": [c_char_p, c_char_p, c_size_t],
    "stat_at": [c_uint64, c_char_p, c_int, POINTER(RawAttributes)],
    "list_directory_at": [c_uint64, c_char_p, EntryVisitor, c_void_p],
    "make_directory_at": [c_uint64, c_char_p, c_uint32, POINTER(c_uint64)],
    "remove_directory_at": [c_uint64, c_char_p],
    "set_attributes_at": [c_uint64, c_char_p, POINTER(AttributeChanges)],
    "rename_at": [c_uint64, c_char_p, c_uint64, c_char_p, c_int],
    "copy_permissions_at": [c_uint64, c_char_p, c_uint64, c_char_p],
    "get_layout": [c_char_p, POINTER(RawLayout)],
    "set_layout": [c_char_p, POINTER(RawLayout)],
    "get_usage": [POINTER(RawUsage)],
    "open": [c_char_p, c_int, c_uint32, POINTER(OpenOptions), POINTER(c_void_p)],
    "close": [],
    "read": [c_uint64, c_void_p, c_size_t, POINTER(c_size_t)],
    "write": [c_uint64, c_void_p, c_size_t],
    "append": [c_void_p, c_size_t, POINTER(c_uint64)],
    "stat_file": [POINTER(RawAttributes)],
    "truncate_file": [c_uint64],
    "sync": [],
}


@functools.cache
def load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(os.environ.get("FAIRFS_LIBRARY", "libfairfs.so.0"))
    for name, parameters in _OPERATIONS.items():
        getattr(library, f"fairfs_{name}").argtypes = [c_void_p, *parameters, POINTER(CallOptions)]
    library.fairfs_connect.argtypes = [POINTER(ClientOptions), POINTER(c_void_p)]
    library.fairfs_get_error_message.restype = c_char_p
    library.fairfs_create_cancellation.restype = c_void_p
    for function in (library.fairfs_disconnect, library.fairfs_cancel, library.fairfs_destroy_cancellation):
        function.argtypes, function.restype = [c_void_p], None
    return library


def encode_text(text: Path) -> bytes:
    encoded = os.fsencode(text)
    if b"\0" in encoded:
        raise ValueError(f"embedded null byte in {text!r}")
    return encoded


class ResolvedPath(str):
    """A path that stands for the entry `name` of a directory, or for that directory if `name` is empty.

    Calls that use `encode_relative_path` do not resolve the text, so no later symlink can redirect them.
    """

    directory_inode: int
    name: str

    def __new__(cls, text: str, directory_inode: int, name: str = "") -> "ResolvedPath":
        path = super().__new__(cls, text)
        path.directory_inode, path.name = directory_inode, name
        return path

    def __reduce__(self) -> tuple[type[str], tuple[str]]:
        return str, (str(self),)  # It can be the filename of an exception that a process pool pickles.


def encode_relative_path(path: Path) -> tuple[int, bytes]:
    if isinstance(path, ResolvedPath):
        return path.directory_inode, encode_text(path.name)
    encoded = encode_text(path)
    if not encoded:  # The functions with `_at` would take it for the root.
        raise FileNotFoundError(errno.ENOENT, "the path is empty", "")
    return _ROOT_INODE, encoded


def check_unsigned(name: str, value: int, bit_count: int = 63) -> int:
    """Return `value`, which ctypes would silently wrap if it were out of range."""
    value = operator.index(value)
    if not 0 <= value < 1 << bit_count:
        raise ValueError(f"{name} {value} is not in [0, 2**{bit_count})")
    return value


def convert_layout(layout: Layout) -> RawLayout:
    return RawLayout(
        check_unsigned("stripe_unit", layout.stripe_unit, 32),
        check_unsigned("stripe_count", layout.stripe_count, 32),
    )


def check_error(error: int, path: Path | None) -> None:
    """Raise the subclass of OSError for `error`. Must run on the thread that made the call."""
    if error:
        library = load_library()
        message = library.fairfs_get_error_message().decode(errors="replace")
        if isinstance(path, ResolvedPath):
            path = str(path)  # The exception may be pickled.
        raise OSError(library.fairfs_convert_to_errno(error), message, path and os.fspath(path))


class _ThreadState(threading.local):
    options: CallOptions | None = None  # For the calls that this thread makes on behalf of the main thread.


_thread_state = _ThreadState()


@functools.cache
def _start_worker(process_id: int) -> queue.SimpleQueue[Callable[[], None]]:
    """Return the queue of this process's worker. Unlike a thread pool, it still runs in exit handlers."""
    tasks: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()

    def run_tasks() -> None:
        while True:
            tasks.get()()

    threading.Thread(target=run_tasks, name="fairfs-calls", daemon=True).start()
    return tasks


def run_interruptibly(function: Callable[[], Item]) -> Item:
    """Run `function` where no signal handler can interrupt it, and cancel its calls if a handler raises.

    Handlers run only on the main thread, and not during a foreign call, so that thread waits for a worker.
    """
    if threading.current_thread() is not threading.main_thread() or sys.is_finalizing():
        return function()
    library = load_library()
    options = CallOptions(0, library.fairfs_create_cancellation())
    outcomes: queue.SimpleQueue[tuple[Any, BaseException | None]] = queue.SimpleQueue()
    pending_functions = [function]
    mutex = _Mutex()

    def run_function() -> None:
        _LIBC.pthread_mutex_lock(mutex)
        _thread_state.options = options
        try:
            outcomes.put((pending_functions.pop()(), None))
        except BaseException as exception:
            outcomes.put((None, exception))
        _thread_state.options = None
        _LIBC.pthread_mutex_unlock(mutex)

    # The function uses the caller's buffers until it returns. These steps contain no bytecode, so a further
    # signal cannot end the wait for it.
    cancel = functools.partial(library.fairfs_cancel, options.cancellation)
    cleanup_steps: list[Callable[[], Any]] = [
        pending_functions.clear,
        cancel,
        functools.partial(_LIBC.pthread_mutex_lock, mutex),
        functools.partial(_LIBC.pthread_mutex_unlock, mutex),
        functools.partial(library.fairfs_destroy_cancellation, options.cancellation),
    ]
    cleanup = map(operator.call, cleanup_steps)
    try:
        _start_worker(os.getpid()).put(run_function)
        result, error = outcomes.get()
        cleanup_steps.remove(cancel)
    finally:
        list(cleanup)
    if error is None:
        return result
    try:
        raise error
    finally:
        del error  # A reference cycle through this frame would keep the caller's files open.


def map_concurrently(function: Callable[[Item], Any], items: Iterable[Item], thread_count: int) -> list[Any]:
    """Return the result of `function` for each item. A signal cancels all of its calls."""
    items = list(items)
    if len(items) <= 1 or sys.is_finalizing():
        return list(map(function, items))

    pending_items = enumerate(items)
    results: list[Any] = [None] * len(items)
    errors: dict[int, BaseException] = {}

    def run_items(options: CallOptions | None) -> None:
        _thread_state.options = options
        for index, item in pending_items:
            try:
                results[index] = function(item)
            except BaseException as error:
                errors[index] = error
            if errors:
                return

    def map_items() -> list[Any]:
        threads = []  # A ThreadPoolExecutor would refuse tasks once the main thread has ended.
        with contextlib.suppress(RuntimeError):  # From Python 3.12 on, no thread starts in an exit handler.
            for _ in range(min(thread_count, len(results)) - 1):
                thread = threading.Thread(target=run_items, args=[_thread_state.options])
                thread.start()
                threads.append(thread)
        run_items(_thread_state.options)
        for thread in threads:
            thread.join()
        if errors:
            raise errors.pop(min(errors))
        return results

    return run_interruptibly(map_items)


def call(operation: str, path: Path | None, *arguments: object) -> None:
    """Call fairfs_<operation>. `path` is for the exception."""
    function = getattr(load_library(), f"fairfs_{operation}")
    run_interruptibly(lambda: check_error(function(*arguments, _thread_state.options), path))


class _BufferView(ctypes.Structure):
    """Py_buffer, which is in the stable ABI since Python 3.11."""

    _fields_ = [
        ("address", c_void_p),
        ("owner", c_void_p),
        ("length", ctypes.c_ssize_t),
        ("item_size", ctypes.c_ssize_t),
        ("is_read_only", c_int),
        ("dimension_count", c_int),
        ("pointers", c_void_p * 5),
    ]


def get_address(view: memoryview) -> int:
    """Return the address of contiguous memory, valid while `view` is. ctypes refuses read-only views."""
    buffer = _BufferView()
    api, pointer = ctypes.pythonapi, ctypes.byref(buffer)
    steps = [
        functools.partial(api.PyObject_GetBuffer, ctypes.py_object(view), pointer, _ANY_CONTIGUOUS),
        functools.partial(api.PyBuffer_Release, pointer),
    ]
    list(map(operator.call, steps))  # No bytecode runs between the steps, so no signal skips the release.
    return buffer.address or 0
