"""Runs all workloads of one client node, one thread each, and appends every call to a JSON-lines history.

Usage: history_worker.py NODE CONFIG_PATH MOUNT_POINT|- HISTORY_PATH STOP_PATH [--final]
"""
import ctypes
import errno
import fcntl
import hashlib
import itertools
import json
import mmap
import os
import random
import struct
import sys
import threading
import time
import traceback

from harness import library_client as binding

UNIT = 65536
HOT_OFFSETS = [0, 3 * UNIT, 1 << 20, (1 << 20) + 17 * UNIT, (1 << 20) + 33 * UNIT, (1 << 20) + 50 * UNIT]
COLD_FILES = ["cold0", "cold1", "cold2"]
NODE, CONFIG_PATH, MOUNT_POINT, HISTORY_PATH, STOP_PATH = sys.argv[1:6] if len(sys.argv) > 5 else [None] * 5
IS_MOUNT = MOUNT_POINT != "-"
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.syscall.restype = ctypes.c_long
call_numbers, value_numbers = itertools.count(1), itertools.count(1)
thread_state = threading.local()


def encode_value(value, length):
    return (struct.pack("<QQ", value, value ^ 0x5555555555555555) * (length // 16 + 1))[:length]


def decode_value(data, length):
    if len(data) != length:
        return f"short:{len(data)}"
    value = struct.unpack_from("<Q", data)[0]
    if data == bytes(length):
        return 0
    return (
        value
        if data == encode_value(value, length)
        else "torn:"
        + ",".join(
            sorted({str(struct.unpack_from("<Q", data, offset)[0]) for offset in range(0, length - 8, 4096)})
        )
    )


def create_value():
    return (int(NODE[1:]) + 1) * 10**12 + os.getpid() % 10**5 * 10**7 + next(value_numbers)


def append_event(event):
    os.write(history_descriptor, (json.dumps(event) + "\n").encode())


def record_call(kind, key, function, **fields):
    """Run `function`, and return its result, or None after an error."""
    call_id = f"{NODE}.{os.getpid()}.{next(call_numbers)}"
    append_event({"id": call_id, "node": NODE, "kind": kind, "key": key, "start": time.monotonic(), **fields})
    try:
        result = function()
    except OSError as error:
        append_event(
            {
                "id": call_id,
                "end": time.monotonic(),
                "outcome": getattr(error, "error_class", "permanent"),
                "errno": errno.errorcode.get(error.errno),
                "message": str(error),
            }
        )
        return None
    append_event(
        {
            "id": call_id,
            "end": time.monotonic(),
            "outcome": "ok",
            "result": result if isinstance(result, (int, str, list)) else None,
        }
    )
    return True if result is None else result


class MountFile:
    """The interface of library_client.File on a descriptor. A mount has no timeouts."""

    def __init__(self, path, flags, extra_flags=0):
        mode = os.O_RDWR if flags & 3 == 3 else os.O_WRONLY if flags & binding.WRITE else os.O_RDONLY
        for flag, posix_flag in (
            (binding.CREATE, os.O_CREAT),
            (binding.EXCLUSIVE, os.O_EXCL),
            (binding.TRUNCATE, os.O_TRUNC),
        ):
            mode |= posix_flag if flags & flag else 0
        self.descriptor = os.open(MOUNT_POINT + path, mode | extra_flags, 0o644)
        self._address = None

    def read_at(self, offset, length, timeout_ms=0):
        return os.pread(self.descriptor, length, offset)

    def map_file(self, length, protection=mmap.PROT_READ):
        self._length = length
        self._address = libc.mmap(
            None, ctypes.c_size_t(length), protection, mmap.MAP_SHARED, self.descriptor, ctypes.c_long(0)
        )
        return self._address

    def read_mapping(self, offset, length):
        buffer = ctypes.create_string_buffer(length)
        libc.memcpy(
            buffer, ctypes.c_void_p(self._address + offset), ctypes.c_size_t(length)
        )  # Releases the GIL.
        return buffer.raw

    def read_with_sendfile(self, offset, length):
        sink = os.memfd_create("sink")
        try:
            return os.pread(sink, os.sendfile(sink, self.descriptor, offset, length), 0)
        finally:
            os.close(sink)

    def read_with_aio(self, offset, length):
        if not hasattr(thread_state, "aio_context"):
            thread_state.aio_context = ctypes.c_ulong()
            libc.syscall(206, 1, ctypes.byref(thread_state.aio_context))  # io_setup
        buffer, event = ctypes.create_string_buffer(length), ctypes.create_string_buffer(32)
        block = ctypes.create_string_buffer(
            struct.pack(
                "<QIIHhIQQqQII",
                0,
                0,
                0,
                0,
                0,
                self.descriptor,
                ctypes.addressof(buffer),
                length,
                offset,
                0,
                0,
                0,
            )
        )
        pointer = ctypes.c_void_p(ctypes.addressof(block))
        if (
            libc.syscall(209, thread_state.aio_context, ctypes.c_long(1), ctypes.byref(pointer)) != 1
        ):  # io_submit
            raise OSError(ctypes.get_errno(), "io_submit failed")
        while (
            libc.syscall(208, thread_state.aio_context, ctypes.c_long(1), ctypes.c_long(1), event, None) != 1
        ):
            pass
        result = struct.unpack_from("<q", event, 16)[0]
        if result < 0:
            raise OSError(-result, "the AIO read failed")
        return buffer.raw[:result]

    def write_at(self, offset, data, timeout_ms=0):
        if (count := os.pwrite(self.descriptor, data, offset)) != len(data):
            raise OSError(errno.EMSGSIZE, f"wrote {count} of {len(data)} bytes")

    def append_data(self, data, timeout_ms=0):
        if (count := os.write(self.descriptor, data)) != len(data):
            raise OSError(errno.EMSGSIZE, f"appended {count} of {len(data)} bytes")

    def get_size(self, timeout_ms=0):
        return os.fstat(self.descriptor).st_size

    def set_size(self, size, timeout_ms=0):
        os.ftruncate(self.descriptor, size)

    def set_lock(self, mode, wait=True, timeout_ms=0):
        lock_type = fcntl.F_WRLCK if mode == binding.LOCK_EXCLUSIVE else fcntl.F_UNLCK
        fcntl.fcntl(self.descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0))

    def sync_data(self, timeout_ms=0):
        os.fsync(self.descriptor)

    def close(self):
        if self._address:
            libc.munmap(ctypes.c_void_p(self._address), ctypes.c_size_t(self._length))
        os.close(self.descriptor)


class MountClient:
    def open_file(self, path, flags, write_behind_bytes=0, timeout_ms=0):
        return MountFile(path, flags)

    def get_attributes(self, path, timeout_ms=0):
        status = os.lstat(MOUNT_POINT + path)
        return binding.Attributes(
            inode=status.st_ino, size=status.st_size, modification_time_ns=status.st_mtime_ns
        )

    def list_directory(self, path):
        return os.listdir(MOUNT_POINT + path)

    def make_directory(self, path, timeout_ms=0):
        os.mkdir(MOUNT_POINT + path)

    def rename_path(self, source, destination, timeout_ms=0):
        os.rename(MOUNT_POINT + source, MOUNT_POINT + destination)

    def unlink_path(self, path, timeout_ms=0):
        os.unlink(MOUNT_POINT + path)


def repeat_until_stopped(mean_interval_s):
    while not os.path.exists(STOP_PATH):
        yield
        time.sleep(random.expovariate(1 / mean_interval_s))


def choose_timeout():
    return 0 if IS_MOUNT else random.choice([0, 0, 0, 100, 700, 3000])


def open_file(path, flags, **options):
    return record_call("open", path, lambda: client.open_file(path, flags, **options))


def close_file(path, file):
    return record_call("close", path, file.close)


def read_unit(file, path, offset, method="read_at"):
    record_call(
        "read",
        f"{path}@{offset}",
        lambda: decode_value(getattr(file, method)(offset, UNIT), UNIT),
        method=method,
    )


def write_unit(file, path, offset):
    value, timeout_ms = create_value(), choose_timeout()
    record_call(
        "write",
        f"{path}@{offset}",
        lambda: file.write_at(offset, encode_value(value, UNIT), timeout_ms),
        value=value,
        timeout_ms=timeout_ms,
    )


def run_hot_units():
    file = open_file("/hot", binding.READ | binding.WRITE)
    for _ in repeat_until_stopped(0.04):
        (write_unit if random.random() < 0.3 else read_unit)(file, "/hot", random.choice(HOT_OFFSETS))


def run_cold_writer():
    for _ in repeat_until_stopped(3):
        path = "/" + random.choice(COLD_FILES)
        if file := open_file(path, binding.WRITE):
            write_unit(file, path, random.choice([0, UNIT]))
            close_file(path, file)


def run_single_writer():
    """Keeps a file open that only this node writes, so that it can hold the write lease."""
    path = f"/single-{NODE}"
    file = open_file(path, binding.WRITE)
    for _ in repeat_until_stopped(0.3):
        write_unit(file, path, 0)


def run_cached_reader(method):
    paths = [f"/{name}" for name in COLD_FILES] + [f"/single-c{index}" for index in range(4)]
    files = {}
    for _ in repeat_until_stopped(0.03):
        path = random.choice(paths)
        if path not in files:
            if not (file := open_file(path, binding.READ)):
                continue
            files[path] = file
            if method == "read_mapping":
                file.map_file(2 * UNIT)
        read_unit(files[path], path, random.choice([0, UNIT]) if "cold" in path else 0, method)
        if random.random() < (0.3 if method == "read_at" else 0.03):
            close_file(path, files.pop(path))


def run_write_behind():
    path = f"/behind/{NODE}"
    file = open_file(path, binding.READ | binding.WRITE, write_behind_bytes=1 << 20)
    for _ in repeat_until_stopped(0.3):
        value = create_value()
        record_call(
            "write",
            f"{path}@0",
            lambda: (file.write_at(0, encode_value(value, UNIT)), file.sync_data())[1],
            value=value,
            method="write_behind",
        )
        other_path = f"/behind/c{random.randrange(4)}"
        if other_path != path and (other := open_file(other_path, binding.READ)):
            read_unit(other, other_path, 0)
            close_file(other_path, other)


def run_shared_page():
    file = open_file("/page", binding.READ | binding.WRITE)
    address = file.map_file(4096, mmap.PROT_READ | mmap.PROT_WRITE) if IS_MOUNT else None
    own_offset = int(NODE[1:]) * 64

    def store_value(value):
        if not IS_MOUNT:
            return file.write_at(own_offset, encode_value(value, 16))
        libc.memcpy(ctypes.c_void_p(address + own_offset), encode_value(value, 16), ctypes.c_size_t(16))
        if libc.msync(ctypes.c_void_p(address), ctypes.c_size_t(4096), 4) != 0:
            raise OSError(ctypes.get_errno(), "msync failed")

    for _ in repeat_until_stopped(0.3):
        value = create_value()
        record_call("write", f"/page@{own_offset}", lambda: store_value(value), value=value, method="msync")
        offset = random.choice([index * 64 for index in range(4) if index * 64 != own_offset])
        record_call(
            "read", f"/page@{offset}", lambda: decode_value(file.read_at(offset, 16), 16), method="read_at"
        )


def build_record(value, length):
    return b"RECORD!!" + struct.pack("<QQ", value, length) + encode_value(value, length - 24)


def run_appender():
    file = MountFile("/log", binding.WRITE, os.O_APPEND) if IS_MOUNT else open_file("/log", binding.WRITE)
    for _ in repeat_until_stopped(0.25):
        value, timeout_ms = create_value(), choose_timeout()
        length = random.choice([100, 3001, 3001, 20000, 150001 if random.random() < 0.3 else 500])
        record_call(
            "append",
            "/log",
            lambda: file.append_data(build_record(value, length), timeout_ms),
            value=value,
            length=length,
            timeout_ms=timeout_ms,
        )


def run_log_size_reader():
    file = open_file("/log", binding.READ)
    for _ in repeat_until_stopped(0.2):
        record_call("log_size", "/log", file.get_size)


def parse_log(data):
    records, offset = [], 0
    while offset < len(data):
        if data[offset : offset + 8] == b"RECORD!!" and offset + 24 <= len(data):
            value, length = struct.unpack_from("<QQ", data, offset + 8)
            if 24 <= length <= 1 << 20 and data[offset : offset + length] == build_record(value, length):
                records.append([value, offset, length])
                offset += length
                continue
        end = data.find(b"RECORD!!", offset + 1)
        end = len(data) if end < 0 else end
        records.append([None, offset, end - offset])
        offset = end
    return records


def run_size_writer():
    """Gives a file a unique size with each call, through one of two handles, and verifies the contents."""
    path = f"/size-{NODE}"
    files = [open_file(path, binding.READ | binding.WRITE) for _ in range(2)]
    size, used_sizes, contents = None, {0}, bytearray()
    for _ in repeat_until_stopped(0.2):
        index = random.randrange(2)
        new_size = random.randrange(1, 3 << 20)
        if new_size in used_sizes:
            continue
        used_sizes.add(new_size)
        if size is not None and new_size > size and random.random() < 0.8:
            data = encode_value(create_value(), min(new_size - size, (new_size - 1) % UNIT + 1, 5000))
            is_done = record_call(
                "write",
                f"{path}:size",
                lambda: files[index].write_at(new_size - len(data), data),
                value=new_size,
                method="extend",
            )
            contents += bytes(new_size - len(data) - size) + data
        else:
            if size is None:
                new_size = 1 + os.getpid() % 1000 + (3 << 20)
                record_call(
                    "write", f"{path}:size", lambda: files[index].set_size(0), value=0, method="reset"
                )
                contents = bytearray()
            is_done = record_call(
                "write",
                f"{path}:size",
                lambda: files[index].set_size(new_size),
                value=new_size,
                method="truncate",
            )
            contents = contents[:new_size] + bytes(max(0, new_size - len(contents)))
        if not is_done:
            return
        size = new_size
        if random.random() < 0.1:
            record_call(
                "verify", path, lambda: "equal" if files[index].read_at(0, 4 << 20) == contents else "differs"
            )
        if random.random() < 0.15:
            for file in files:
                close_file(path, file)
            record_call("read", f"{path}:size", lambda: client.get_attributes(path).size, method="stat")
            files = [open_file(path, binding.READ | binding.WRITE) for _ in range(2)]


def run_size_reader():
    files = {}
    for _ in repeat_until_stopped(0.05):
        path = f"/size-c{random.randrange(4)}"
        if path not in files:
            files[path] = open_file(path, binding.READ)
        methods = {"stat": lambda: client.get_attributes(path).size, "fstat": files[path].get_size}
        if IS_MOUNT:
            methods["seek_end"] = lambda: os.lseek(files[path].descriptor, 0, os.SEEK_END)
        method = random.choice(sorted(methods))
        record_call("read", f"{path}:size", methods[method], method=method)


STREAM_PATTERN = hashlib.shake_128(b"stream").digest(1000003).replace(b"\0", b"\1") * 3


def get_stream_bytes(offset, length):
    return STREAM_PATTERN[offset % 1000003 : offset % 1000003 + length]


def run_stream_writer():
    path = f"/stream-{NODE}"
    file = open_file(path, binding.WRITE)
    offset = record_call("stream_size", path, file.get_size)
    if offset != 0:
        return  # The holes of a killed writer may remain.
    for _ in repeat_until_stopped(0.4):
        length = random.choice([1000, 30000, 30000, 300000])
        if not record_call(
            "stream_write",
            path,
            lambda: file.write_at(offset, get_stream_bytes(offset, length)),
            value=offset + length,
        ):
            return
        offset += length


def run_stream_follower(method):
    path = f"/stream-c{(int(NODE[1:]) + (1 if method == 'read_at' else 2 if 'aio' in method else 3)) % 4}"
    file, position = open_file(path, binding.READ), 0

    def read_next():
        data = getattr(file, method)(position, 1 << 19)
        return [position, len(data), data == get_stream_bytes(position, len(data))]

    for _ in repeat_until_stopped(0.1):
        if result := record_call("stream_read", path, read_next, method=method, length=1 << 19):
            position += result[1]


def read_replaced_file(path):
    file = client.open_file(path, binding.READ)
    try:
        return decode_value(file.read_at(0, 5000), 4096)
    finally:
        file.close()


def run_replacer():
    for _ in repeat_until_stopped(1.5):
        value, timeout_ms, path = create_value(), choose_timeout(), f"/names/target{random.randrange(2)}"
        temporary_path = f"/temporary/{value}"
        if file := open_file(temporary_path, binding.WRITE | binding.CREATE | binding.EXCLUSIVE):
            is_written = record_call(
                "other", temporary_path, lambda: file.write_at(0, encode_value(value, 4096))
            )
            if close_file(temporary_path, file) and is_written:
                record_call("inode", temporary_path, lambda: client.get_attributes(temporary_path).inode)
                record_call(
                    "write",
                    path,
                    lambda: client.rename_path(temporary_path, path, timeout_ms),
                    value=value,
                    timeout_ms=timeout_ms,
                    method="rename",
                )


def run_name_reader():
    for _ in repeat_until_stopped(0.05):
        path = f"/names/target{random.randrange(2)}"
        record_call("read", path, lambda: read_replaced_file(path), method="open_read")
        record_call(
            "read",
            "/attributes:mtime",
            lambda: client.get_attributes("/attributes").modification_time_ns,
            method="stat",
        )
        if IS_MOUNT:
            record_call(
                "read",
                "/attributes:xattr",
                lambda: int(os.getxattr(MOUNT_POINT + "/attributes", "user.v")),
                method="getxattr",
            )


def run_attribute_writer():
    path = MOUNT_POINT + "/attributes"
    for _ in repeat_until_stopped(3):
        value = create_value()
        if random.random() < 0.5:
            record_call("write", "/attributes:mtime", lambda: os.utime(path, ns=(0, value)), value=value)
        else:
            record_call(
                "write", "/attributes:xattr", lambda: os.setxattr(path, "user.v", b"%d" % value), value=value
            )


def run_exclusive_creator():
    for _ in repeat_until_stopped(1.5):
        names = record_call("list", "/claims", lambda: sorted(map(int, client.list_directory("/claims"))))
        number, timeout_ms = (max(names) + 1 if names else 0), choose_timeout()
        time.sleep(random.random())
        record_call(
            "create",
            "/claims",
            lambda: client.make_directory(f"/claims/{number}", timeout_ms),
            value=number,
            timeout_ms=timeout_ms,
        )


def run_claim_reader():
    number = 0
    for _ in repeat_until_stopped(0.1):
        if record_call(
            "lookup", "/claims", lambda: client.get_attributes(f"/claims/{number}").inode, value=number
        ):
            number += 1
        if random.random() < 0.1:
            record_call("list", "/claims", lambda: sorted(map(int, client.list_directory("/claims"))))


def run_locker(kind):
    path = f"/lock-{kind}"
    file = open_file(path, binding.READ | binding.WRITE)

    def set_lock(is_locked):
        if kind == "flock":
            return fcntl.flock(file.descriptor, fcntl.LOCK_EX if is_locked else fcntl.LOCK_UN)
        return file.set_lock(binding.LOCK_EXCLUSIVE if is_locked else binding.UNLOCK)

    for _ in repeat_until_stopped(0.2):
        if record_call("lock", path, lambda: set_lock(True)):
            time.sleep(random.choice([0.01, 0.05, 0.3]))
            record_call("unlock", path, lambda: set_lock(False))


def run_unlinked_file():
    for _ in repeat_until_stopped(1):
        value = create_value()
        path = f"/temporary/unlinked-{value}"
        if not (file := open_file(path, binding.READ | binding.WRITE | binding.CREATE)):
            continue
        record_call("other", path, lambda: client.unlink_path(path))
        if record_call("unlinked", path, lambda: file.write_at(0, encode_value(value, 4096))):
            time.sleep(2)
            record_call(
                "unlinked",
                path,
                lambda: "equal" if decode_value(file.read_at(0, 5000), 4096) == value else "differs",
            )
        record_call("unlinked", path, file.close)


def read_final_state():
    units = [("/hot", HOT_OFFSETS)] + [(f"/{name}", [0, UNIT]) for name in COLD_FILES]
    units += [(f"{prefix}c{index}", [0]) for prefix in ("/single-", "/behind/") for index in range(4)]
    for path, offsets in units:
        file = open_file(path, binding.READ)
        for offset in offsets:
            read_unit(file, path, offset)
    file = open_file("/page", binding.READ)
    for index in range(4):
        record_call("read", f"/page@{index * 64}", lambda: decode_value(file.read_at(index * 64, 16), 16))
        record_call("read", f"/size-c{index}:size", lambda: client.get_attributes(f"/size-c{index}").size)
        stream = open_file(f"/stream-c{index}", binding.READ)
        for position in range(0, stream.get_size() + 1, 1 << 19):
            record_call(
                "stream_read",
                f"/stream-c{index}",
                lambda: [
                    position,
                    len(data := stream.read_at(position, 1 << 19)),
                    data == get_stream_bytes(position, len(data)),
                ],
                method="read_at",
                length=1 << 19,
            )
    for index in range(2):
        record_call("read", f"/names/target{index}", lambda: read_replaced_file(f"/names/target{index}"))
    record_call("list", "/claims", lambda: sorted(map(int, client.list_directory("/claims"))))
    file = open_file("/log", binding.READ)
    record_call("log_contents", "/log", lambda: parse_log(file.read_at(0, file.get_size() + 1)))


def create_initial_files(mount_point):
    for name in ("names", "temporary", "claims", "behind"):
        (mount_point / name).mkdir()
    os.setxattr(mount_point / "behind", "user.fairfs.write_behind", b"1MiB")
    sizes = {
        "hot": HOT_OFFSETS[-1] + UNIT,
        "page": 4096,
        "log": 0,
        "attributes": 0,
        "lock-range": 0,
        "lock-flock": 0,
        "names/target0": 4096,
        "names/target1": 4096,
        **{name: 2 * UNIT for name in COLD_FILES},
    }
    for index in range(4):
        sizes |= {
            f"single-c{index}": 2 * UNIT,
            f"behind/c{index}": UNIT,
            f"size-c{index}": 0,
            f"stream-c{index}": 0,
        }
    for name, size in sizes.items():
        (mount_point / name).write_bytes(bytes(size))
    os.utime(mount_point / "attributes", ns=(0, 0))
    os.setxattr(mount_point / "attributes", "user.v", b"0")


def run_workload(function, *arguments):
    try:
        function(*arguments)
    except Exception:
        append_event(
            {
                "id": f"{NODE}.{os.getpid()}.{next(call_numbers)}",
                "node": NODE,
                "kind": "exception",
                "key": function.__name__,
                "start": time.monotonic(),
                "end": time.monotonic(),
                "outcome": "permanent",
                "message": traceback.format_exc(),
            }
        )


if __name__ == "__main__":
    history_descriptor = os.open(HISTORY_PATH, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    client = MountClient() if IS_MOUNT else binding.Client(CONFIG_PATH)
    workloads = [
        (run_hot_units,),
        (run_hot_units,),
        (run_cold_writer,),
        (run_single_writer,),
        (run_write_behind,),
        (run_cached_reader, "read_at"),
        (run_shared_page,),
        (run_appender,),
        (run_log_size_reader,),
        (run_size_writer,),
        (run_size_reader,),
        (run_stream_writer,),
        (run_stream_follower, "read_at"),
        (run_replacer,),
        (run_name_reader,),
        (run_exclusive_creator,),
        (run_claim_reader,),
        (run_locker, "range"),
        (run_unlinked_file,),
    ]
    if IS_MOUNT:
        workloads += [
            (run_cached_reader, method) for method in ("read_mapping", "read_with_sendfile", "read_with_aio")
        ]
        workloads += [
            (run_stream_follower, "read_with_sendfile"),
            (run_stream_follower, "read_with_aio"),
            (run_attribute_writer,),
            (run_locker, "flock"),
        ]
    if "--final" in sys.argv:
        workloads = [(read_final_state,)]
    threads = [threading.Thread(target=run_workload, args=workload) for workload in workloads]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
