"""Client processes. Each records its calls with their arguments, results and monotonic times."""
import contextlib
import errno
import itertools
import json
import mmap
import random
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from audit_data import (
    BLOCK_SIZE,
    CELL_BOUNDARIES,
    CELL_COUNT,
    UNIT_SIZE,
    decode_block,
    encode_block,
    generate_bytes,
    summarize_bytes,
)
from audit_interfaces import INTERFACE_NAMES, open_interface
from read_paths import READ_PATHS

MIB = 1 << 20
OVERWRITE_UNITS = [0, 1, 15, 16, 17, 40]  # Both sides of the end of segment 0.
APPEND_SIZE = 3001
FOLLOW_SIZE = 2503
COUNTERS = struct.Struct(f"<{len(INTERFACE_NAMES)}Q")
MAX_PROCESS_COUNT = 64


class Recorder:
    def __init__(self, directory, workload, interface_name, index, seed):
        self.directory, self.index, self.interface_name = directory, index, interface_name
        self.interface = open_interface(directory, interface_name)
        self.random = random.Random(f"{seed}/{index}")
        self._fields = {"workload": workload, "interface": interface_name, "process": index}
        self._output = (directory / "record" / f"{index}.jsonl").open("a", buffering=1)
        self._id_count = 0

    def allocate_id(self):
        self._id_count += 1
        return self._id_count * MAX_PROCESS_COUNT + self.index

    @contextlib.contextmanager
    def record_call(self, operation, **arguments):
        """Record the body as one call. An OSError becomes the field `error`."""
        call = self._fields | arguments | {"operation": operation, "start": time.monotonic()}
        try:
            yield call
        except OSError as error:
            call |= {"error": errno.errorcode.get(error.errno, "unknown"), "message": str(error)}
        self._output.write(json.dumps(call | {"end": time.monotonic()}) + "\n")


def iterate_cells(unit, first_cell=0, end_cell=CELL_COUNT):
    for cell in range(first_cell, end_cell):
        yield unit * UNIT_SIZE + CELL_BOUNDARIES[cell], CELL_BOUNDARIES[cell + 1] - CELL_BOUNDARIES[cell]


def write_cells(recorder, file, unit, first_cell, end_cell):
    write_id = recorder.allocate_id()
    data = b"".join(encode_block(write_id, *cell) for cell in iterate_cells(unit, first_cell, end_cell))
    with recorder.record_call("write", unit=unit, id=write_id, cells=[first_cell, end_cell]):
        file.write_at(unit * UNIT_SIZE + CELL_BOUNDARIES[first_cell], data)


def read_cells(recorder, file, unit):
    with recorder.record_call("read", unit=unit) as call:
        data = file.read_at(unit * UNIT_SIZE, UNIT_SIZE)
        call["ids"] = [
            decode_block(data[offset % UNIT_SIZE :][:length], offset, length)
            for offset, length in iterate_cells(unit)
        ]


def run_overwrite(recorder):
    """Overlapping, unaligned writes and whole-unit reads of a few shared stripe units."""
    file = recorder.interface.open("/overwrite")
    while True:
        unit = recorder.random.choices(OVERWRITE_UNITS, weights=[4, 1, 1, 8, 1, 1])[0]
        if recorder.random.random() < 0.5:
            write_cells(recorder, file, unit, *sorted(recorder.random.sample(range(CELL_COUNT + 1), 2)))
        else:
            read_cells(recorder, file, unit)
        yield


def get_block_offset(slot):
    return slot * 5 * BLOCK_SIZE


def run_extend(recorder):
    """Processes extend one file with blocks, query its size and truncate it to 0."""
    file = recorder.interface.open("/extend")
    while True:
        choice = recorder.random.random()
        if choice < 0.4:
            write_id = recorder.allocate_id()
            offset = get_block_offset(recorder.random.randrange(40)) + recorder.random.choice(
                [0, 0, 8 * MIB, 1 << 30, 1 << 33]
            )
            with recorder.record_call("write", id=write_id, offset=offset):
                file.write_at(offset, encode_block(write_id, offset, BLOCK_SIZE))
        elif choice < 0.9:
            with recorder.record_call("size") as call:
                call["size"] = file.get_size()
            offset = max(call.get("size", 0) - BLOCK_SIZE, 0)
            if choice < 0.6:
                offset = get_block_offset(recorder.random.randrange(40))
            with recorder.record_call("read", offset=offset) as call:
                data = file.read_at(offset, BLOCK_SIZE)
                call["id"] = decode_block(data, offset, BLOCK_SIZE) if data else None
        elif choice < 0.94:
            with recorder.record_call("truncate"):
                file.truncate(0)
        else:
            with recorder.record_call("reopen"):
                file.close()
                file = recorder.interface.open("/extend")
        yield


def run_sequential_step(recorder, file, context):
    base = recorder.random.choice([0, MIB, MIB, 4 * MIB, 512 * MIB, 1 << 30, 1 << 33])
    offset = max(0, base + recorder.random.randrange(-150_000, 150_000))
    length = recorder.random.randrange(1, recorder.random.choice([100, 10_000, 300_000]))
    operation = recorder.random.choices(["write", "read", "size", "truncate", "sync"], [6, 8, 3, 2, 1])[0]
    run_file_call(recorder, file, operation, offset, length, context)


def run_file_call(recorder, file, operation, offset, length, context):
    with recorder.record_call(operation, offset=offset, length=length, **context) as call:
        if operation == "write":
            call["id"] = recorder.allocate_id()
            file.write_at(offset, generate_bytes(call["id"], length))
        elif operation == "read":
            call["read_path"] = recorder.random.choice(list(READ_PATHS))
            call["summary"] = summarize_bytes(file.read_through(call["read_path"], offset, length))
        elif operation == "size":
            call["size"] = file.get_size()
        elif operation == "truncate":
            file.truncate(offset)
        else:
            file.sync()


def run_sequential(recorder):
    """One call at a time on a sparse file, each through another client. The file is unlinked while open."""
    interfaces = {name: open_interface(recorder.directory, name) for name in INTERFACE_NAMES}
    while True:
        path = f"/sequential-{recorder.allocate_id()}"
        recorder.interface.open(path, "x+").close()
        files = {name: interface.open(path) for name, interface in interfaces.items()}
        for step in range(120):
            name = recorder.random.choice(INTERFACE_NAMES)
            context = {"path": path, "interface": name}
            if step == 90:
                with recorder.record_call("unlink", **context):
                    interfaces[name].unlink(path)
            elif step < 90 and recorder.random.random() < 0.1:
                with recorder.record_call("reopen", **context):
                    files[name].close()
                    files[name] = interfaces[name].open(path)
            run_sequential_step(recorder, files[name], context)
            yield
        for file in files.values():
            file.close()


def run_follow(recorder):
    """Each interface extends and overwrites its own file, and reads all of them through every read path."""
    files = {name: recorder.interface.open(f"/follow-{name}") for name in INTERFACE_NAMES}
    count = 0
    while True:
        if recorder.random.random() < 0.3:
            count += 1
            with recorder.record_call("write", file=recorder.interface_name, count=count):
                files[recorder.interface_name].write_at(
                    8 + count * FOLLOW_SIZE, encode_block(count, 0, FOLLOW_SIZE)
                )
                files[recorder.interface_name].write_at(0, count.to_bytes(8, "little"))
        else:
            name, read_path = recorder.random.choice(INTERFACE_NAMES), recorder.random.choice(
                list(READ_PATHS)
            )
            with recorder.record_call("read", file=name, read_path=read_path) as call:
                call["count"] = int.from_bytes(files[name].read_through(read_path, 0, 8), "little")
                tail = files[name].read_through(read_path, 8 + call["count"] * FOLLOW_SIZE, 4 * FOLLOW_SIZE)
                call["ids"] = [
                    decode_block(tail[offset : offset + FOLLOW_SIZE], 0, FOLLOW_SIZE)
                    for offset in range(0, len(tail) - FOLLOW_SIZE + 1, FOLLOW_SIZE)
                ]
        yield


def run_growing(recorder):
    """One call at a time on a growing file, through clients whose layouts a move may have outdated."""
    interfaces = {name: open_interface(recorder.directory, name) for name in INTERFACE_NAMES}
    while True:
        path, end = f"/growing-{recorder.allocate_id()}", 0
        recorder.interface.open(path, "x+").close()
        files = {name: interface.open(path) for name, interface in interfaces.items()}
        while end < 24 * MIB:
            name = recorder.random.choices(INTERFACE_NAMES, [6, 1, 1])[0]
            operation = recorder.random.choices(["write", "read", "size", "truncate"], [10, 5, 1, 1])[0]
            length = recorder.random.randrange(1, 2 * MIB)
            offset = max(0, end + recorder.random.randrange(-MIB, MIB))
            if operation == "read":
                offset = recorder.random.randrange(end + 1)
            run_file_call(recorder, files[name], operation, offset, length, {"path": path, "interface": name})
            if operation in ("write", "truncate"):
                end = max(end, offset + length) if operation == "write" else offset
            yield
        for name, file in files.items():
            run_file_call(recorder, file, "read", 0, end + 1, {"path": path, "interface": name})
            file.close()
        recorder.interface.unlink(path)


def run_cached(recorder):
    """One client changes a closed file that the mounts have cached, and each mount reads it at once."""
    interfaces = {name: open_interface(recorder.directory, name) for name in INTERFACE_NAMES}
    path = f"/cached-{recorder.allocate_id()}"
    recorder.interface.open(path, "x+").close()

    def call_file(name, mode, operation, offset, length):
        with contextlib.closing(interfaces[name].open(path, mode)) as file:
            run_file_call(recorder, file, operation, offset, length, {"path": path, "interface": name})

    def read_everywhere():
        for name in recorder.random.choices(INTERFACE_NAMES[1:], k=4):
            if recorder.random.random() < 0.5:
                call_file(name, "r", "read", 0, 40_000)
                continue
            with recorder.record_call("size", path=path, interface=name) as call:
                call["size"] = interfaces[name].get_size(path)

    while True:
        time.sleep(recorder.random.choice([0, 0, 1.2]))  # A file that has just changed gets no lease.
        read_everywhere()
        name, operation = recorder.random.choice(INTERFACE_NAMES), recorder.random.choice(
            ["write", "write", "truncate", "replace"]
        )
        if operation == "replace":
            with recorder.record_call("truncate", path=path, offset=0, interface=name):
                interfaces[name].open(f"{path}.new", "x+").close()
                interfaces[name].rename(f"{path}.new", path)
        else:
            call_file(
                name, "r+", operation, recorder.random.randrange(20_000), recorder.random.randrange(1, 10_000)
            )
        read_everywhere()
        yield


def run_rewritten(recorder):
    """One client replaces the contents of a file, and each mount reads it sequentially, as cp and cat do."""
    interfaces = {name: open_interface(recorder.directory, name) for name in INTERFACE_NAMES}
    path = f"/rewritten-{recorder.allocate_id()}"
    recorder.interface.open(path, "x+").close()
    for delay_s in itertools.cycle([1.5, 0]):  # A file that has just changed gets no lease.
        context, size = {"path": path}, recorder.random.randrange(MIB // 2, 2 * MIB)
        with contextlib.closing(recorder.interface.open(path)) as file:
            run_file_call(recorder, file, "truncate", 0, 0, context)
            run_file_call(recorder, file, "write", 0, size, context)
        time.sleep(delay_s)
        for name in INTERFACE_NAMES[1:]:
            with recorder.record_call("read", offset=0, length=4 * MIB, interface=name, **context) as call:
                with contextlib.closing(interfaces[name].open(path, "r")) as file:
                    data = b""
                    while chunk := file.read_at(len(data), 128 << 10):
                        data += chunk
                call["summary"] = summarize_bytes(data)
        time.sleep(1.5 - delay_s)
        yield


def run_descriptors(recorder):
    """A client truncates through one of its two handles of a file, and writes through both."""
    reader = open_interface(recorder.directory, "library")

    def open_twice():
        path = f"/descriptors-{recorder.allocate_id()}"
        older, newer = recorder.interface.open(path, "x+"), recorder.interface.open(path)
        run_file_call(recorder, older, "write", 0, 10, {"path": path})
        return path, older, newer

    # The handles wait in a queue, so that a session expiry hits some of them.
    queue = [open_twice() for _ in range(8)]
    while True:
        path, older, newer = queue.pop(0)
        context = {"path": path}
        run_file_call(recorder, newer, "truncate", 0, 0, context)
        run_file_call(recorder, newer, "write", 0, 100, context)
        run_file_call(recorder, older, "write", 100, recorder.random.randrange(1, 100_000), context)
        with recorder.record_call("close", **context):
            older.close()
            newer.close()
        queue.append(open_twice())  # Meanwhile the mount releases the handles, and the size becomes exact.
        with contextlib.closing(reader.open(path, "r")) as file:
            for operation in ("size", "read"):
                run_file_call(recorder, file, operation, 0, MIB, context | {"interface": "library"})
        reader.unlink(path)
        yield


def run_racing(recorder):
    """Both mounts change the size of a file at once. Afterwards every read path must give the same bytes."""
    interfaces = {name: open_interface(recorder.directory, name) for name in INTERFACE_NAMES}
    path = f"/racing-{recorder.allocate_id()}"
    recorder.interface.open(path, "x+").close()
    files = {name: interface.open(path) for name, interface in interfaces.items()}

    def change_size(file, is_truncation, offset, delay_s):
        time.sleep(delay_s)
        file.truncate(offset) if is_truncation else file.write_at(offset, generate_bytes(offset, 100))

    with ThreadPoolExecutor(2) as executor:
        while True:
            with recorder.record_call("race") as call:
                changes = [
                    executor.submit(
                        change_size,
                        files[name],
                        recorder.random.random() < 0.7,
                        recorder.random.randrange(1, 60_000),
                        recorder.random.uniform(0, recorder.random.choice([0.0003, 0.003, 0.01])),
                    )
                    for name in INTERFACE_NAMES[1:]
                ]
                for change in changes:
                    change.result()
                call["expected"] = summarize_bytes(files["library"].read_at(0, MIB))
                call["summaries"] = {
                    f"{name} {read_path}": summarize_bytes(files[name].read_through(read_path, 0, MIB))
                    for name in INTERFACE_NAMES[1:]
                    for read_path in recorder.random.sample(list(READ_PATHS), 2)
                }
            yield


def run_tiny(recorder):
    """Adjacent writes of a few bytes, which the servers merge, with overwrites and truncations."""
    while True:
        context, end = {"path": f"/tiny-{recorder.allocate_id()}"}, 0
        with contextlib.closing(recorder.interface.open(context["path"], "x+")) as file:
            while end < 20_000:
                for _ in range(20):
                    length = recorder.random.randrange(1, 30)
                    offset = end if recorder.random.random() < 0.8 else recorder.random.randrange(end + 1)
                    run_file_call(recorder, file, "write", offset, length, context)
                    end = max(end, offset + length)
                if recorder.random.random() < 0.2:
                    end = max(0, end - recorder.random.randrange(300))
                    run_file_call(recorder, file, "truncate", end, 0, context)
                run_file_call(recorder, file, "read", 0, end + 1, context)
                yield


def run_mapped(recorder):
    """Each interface increments its own counter in one page. The mounts use one mapping for the whole run."""
    file, index = recorder.interface.open("/mapped"), INTERFACE_NAMES.index(recorder.interface_name)
    mapping = None if index == 0 else mmap.mmap(file.descriptor, COUNTERS.size)
    count = 0
    while True:
        if recorder.random.random() < 0.3:
            count += 1
            with recorder.record_call("write", index=index, count=count):
                if mapping is None:
                    file.write_at(0, count.to_bytes(8, "little"))
                else:
                    mapping[8 * index : 8 * index + 8] = count.to_bytes(8, "little")
                    mapping.flush()
        else:
            with recorder.record_call(
                "read", is_mapped=index != 0 and recorder.random.random() < 0.7
            ) as call:
                call["counts"] = COUNTERS.unpack(
                    mapping[:] if call["is_mapped"] else file.read_at(0, COUNTERS.size)
                )
        yield


def run_append(recorder):
    file = recorder.interface.open("/append", "a+")
    while True:
        write_id = recorder.allocate_id()
        with recorder.record_call("append", id=write_id) as call:
            call["offset"] = file.append(encode_block(write_id, 0, APPEND_SIZE))
        yield


def run_names(recorder):
    """O_EXCL creation, rename, unlink and lookup of three shared names."""
    while True:
        name, destination = recorder.random.sample(range(3), 2)
        path = f"/name-{name}"
        operation = recorder.random.choices(["create", "rename", "unlink", "lookup"], [3, 2, 1, 3])[0]
        with recorder.record_call(operation, name=name, destination=destination) as call:
            if operation == "create":
                file = recorder.interface.open(path, "x+")
                try:
                    with contextlib.closing(file):
                        call["inode"] = file.get_inode()
                except OSError as error:
                    if error.errno != errno.ESTALE:
                        raise
                    call["is_stale"] = True
                    call.setdefault("inode", -1 - recorder.allocate_id())  # A negative one is unknown.
            elif operation == "rename":
                recorder.interface.rename(path, f"/name-{destination}")
            elif operation == "unlink":
                recorder.interface.unlink(path)
            else:
                call["inode"] = recorder.interface.get_inode(path)
        yield


def increment_counter(recorder, file, set_lock):
    while True:
        with recorder.record_call("increment") as call:
            set_lock(True)
            call["locked"] = time.monotonic()
            call["value"] = int.from_bytes(file.read_at(0, 8), "little")
            file.write_at(0, (call["value"] + 1).to_bytes(8, "little"))
            call["unlocking"] = time.monotonic()
            set_lock(False)
        yield


def run_fcntl(recorder):
    file = recorder.interface.open("/fcntl")
    return increment_counter(recorder, file, file.set_lock)


def run_flock(recorder):
    file = recorder.interface.open("/flock")
    return increment_counter(recorder, file, file.set_flock)


def run_bulk(recorder):
    """Background load: writes 4 MiB files, and reads each back 12 files later before it unlinks it."""
    write_ids = []
    while True:
        write_ids.append(recorder.allocate_id())
        with recorder.record_call(
            "write", path=f"/bulk-{write_ids[-1]}", id=write_ids[-1], offset=0, length=4 * MIB
        ) as call:
            with contextlib.closing(recorder.interface.open(call["path"], "x+")) as file:
                file.write_at(0, generate_bytes(call["id"], 4 * MIB))
        if len(write_ids) > 12:
            with recorder.record_call(
                "read", path=f"/bulk-{write_ids.pop(0)}", offset=0, length=5 * MIB
            ) as call:
                with contextlib.closing(recorder.interface.open(call["path"])) as file:
                    call["summary"] = summarize_bytes(file.read_at(0, 5 * MIB))
                recorder.interface.unlink(call["path"])
        time.sleep(0.2)
        yield


WORKLOADS = {
    "overwrite": run_overwrite,
    "extend": run_extend,
    "sequential": run_sequential,
    "follow": run_follow,
    "growing": run_growing,
    "cached": run_cached,
    "rewritten": run_rewritten,
    "descriptors": run_descriptors,
    "racing": run_racing,
    "tiny": run_tiny,
    "mapped": run_mapped,
    "append": run_append,
    "names": run_names,
    "fcntl": run_fcntl,
    "flock": run_flock,
    "bulk": run_bulk,
}
_OMITTED_CLIENTS = [("flock", "library"), ("tiny", "mount-a"), ("growing", "mount-a")]
_OMITTED_CLIENTS += [(workload, "mount-b") for workload in ("bulk", "growing", "tiny", "cached")]
_OMITTED_CLIENTS += [("rewritten", "mount-b"), ("descriptors", "library"), ("racing", "mount-b")]
CLIENTS = [
    (workload, name)
    for workload in WORKLOADS
    for name in INTERFACE_NAMES
    if (workload, name) not in _OMITTED_CLIENTS
]
CLIENTS += [("overwrite", "library"), ("extend", "mount-a"), ("append", "mount-a")]


def run_client(directory, index, seed):
    """Run CLIENTS[index] until the file `stop` exists."""
    workload, interface_name = CLIENTS[index]
    recorder = Recorder(directory, workload, interface_name, index, seed)
    for _ in WORKLOADS[workload](recorder):
        if (directory / "stop").exists():
            return
        time.sleep(recorder.random.uniform(0, 0.01))


def create_files(directory):
    recorder = Recorder(directory, "overwrite", "library", len(CLIENTS), 0)
    for name in ["extend", "append", "fcntl", "flock", "overwrite"]:
        recorder.interface.open(f"/{name}", "x+").close()
    with contextlib.closing(recorder.interface.open("/mapped", "x+")) as file:
        file.write_at(0, bytes(COUNTERS.size))
    for name in INTERFACE_NAMES:
        with contextlib.closing(recorder.interface.open(f"/follow-{name}", "x+")) as file:
            file.write_at(0, bytes(8 + FOLLOW_SIZE))
    with contextlib.closing(recorder.interface.open("/overwrite")) as file:
        for unit in OVERWRITE_UNITS:
            write_cells(recorder, file, unit, 0, CELL_COUNT)


def read_final_state(directory):
    recorder = Recorder(directory, "overwrite", "library", len(CLIENTS) + 1, 0)
    with contextlib.closing(recorder.interface.open("/overwrite")) as file:
        for unit in OVERWRITE_UNITS:
            read_cells(recorder, file, unit)
    with contextlib.closing(recorder.interface.open("/append")) as file:
        with recorder.record_call("read", workload="append") as call:
            data = file.read_at(0, file.get_size())
            call["ids"] = [
                decode_block(data[offset : offset + APPEND_SIZE], 0, APPEND_SIZE)
                for offset in range(0, len(data), APPEND_SIZE)
            ]
            call["record_size"] = APPEND_SIZE
