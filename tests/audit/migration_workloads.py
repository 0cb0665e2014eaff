"""Clients of migration_audit.py that migrate their files, and the checks of their records."""
import contextlib
import dataclasses
import errno
import functools
import itertools
import json
import math
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from audit_checker import group_calls
from audit_data import summarize_bytes
from audit_interfaces import INTERFACE_NAMES, open_interface
from audit_workloads import MIB, Recorder
from harness.build import PROGRAM, import_fairfs

_SOURCE_LENGTH, _MAX_WRITE_LENGTH = 24 * MIB, 20 * MIB
# The second size is that of the first segment, and the third that of a stripe of a 4+2 code.
ARCHIVE_SIZES = [1000, MIB, 4 * MIB + 1, 70_000, 9 * MIB + 12_345, 19 * MIB]
ARCHIVE_SIZES_BY_PATH = {f"/archive/{index}": size for index, size in enumerate(ARCHIVE_SIZES * 2)}
_MAX_SIZES = [100_000, 2 * MIB, 6 * MIB, 20 * MIB]
_CHANGES = ("put", "write", "append", "truncate")


@functools.cache
def _generate_source_bytes():
    return random.Random(0).randbytes(_SOURCE_LENGTH)


def get_write_data(write_id, length):
    offset = random.Random(write_id).randrange(_SOURCE_LENGTH - _MAX_WRITE_LENGTH)
    return _generate_source_bytes()[offset : offset + length]


def apply_change(contents, call):
    """Apply `call`, whose operation is in _CHANGES, to the bytearray `contents`."""
    if call["operation"] == "put":
        contents.clear()
    offset = len(contents) if call["operation"] == "append" else call["offset"]
    contents.extend(bytes(max(offset - len(contents), 0)))
    if call["operation"] == "truncate":
        del contents[offset:]
    else:
        contents[offset : offset + call["length"]] = get_write_data(call["id"], call["length"])


def run_command(*arguments, input_data=None):
    """Return the standard output and error of `fairfs ARGUMENTS`. Repeats it while there is no leader."""
    deadline = time.monotonic() + 120
    while True:
        result = subprocess.run([PROGRAM, *map(str, arguments)], input=input_data, capture_output=True)
        message = result.stderr.decode(errors="replace").strip()
        if result.returncode == 0:
            return result.stdout, message
        if "timed out: metadata servers" not in message or time.monotonic() > deadline:
            raise OSError(f"{arguments} exited with {result.returncode}: {message[-500:]}")


def migrate_path(recorder, path):
    with recorder.record_call("migrate", workload="migrator", path=path, interface="command") as call:
        call["message"] = run_command("migrate", path)[1]


class InterruptibleRecorder(Recorder):
    """Also records the start of each write, because SIGKILL may end the process during it."""

    def allocate_id(self):
        self._id_count = time.monotonic_ns() // 1000  # Above the ids of this client's earlier processes.
        return super().allocate_id()

    def record_call(self, operation, **arguments):
        if operation == "write":
            fields = {"operation": operation, "start": time.monotonic(), "end": math.inf}
            self._output.write(json.dumps(self._fields | arguments | fields) + "\n")
        return super().record_call(operation, **arguments)


class ModelledFile:
    """One call at a time through the library, the mounts and the commands.

    Handles stay open across migrations, so their layouts and cached data become outdated.
    """

    def __init__(self, recorder, interfaces, client):
        self._recorder, self._interfaces, self._client = recorder, interfaces, client
        self._random = recorder.random
        self._id = recorder.allocate_id()
        self.path = f"/modelled/{self._id}"
        self._max_size = self._random.choice(_MAX_SIZES)
        self._contents = bytearray()  # Only chooses offsets and describes a difference.
        self._handles = {}
        self.put()

    def _record_call(self, operation, name, **arguments):
        return self._recorder.record_call(operation, file=self._id, interface=name, **arguments)

    def _get_handle(self, name, mode):
        if (name, mode) not in self._handles:
            self._handles[name, mode] = self._interfaces[name].open(self.path, mode)
        return self._handles[name, mode]

    def close_handles(self, modes=("r", "r+", "a+")):
        for name, mode in [key for key in self._handles if key[1] in modes]:
            with self._record_call("close", name):
                self._handles.pop((name, mode)).close()

    def close_writers(self):
        self.close_handles(("r+", "a+"))

    def _choose_offset(self, end):
        alignment = self._random.choice([1, 1, 4096, 64 << 10, MIB])
        return self._random.randrange(end + 1) // alignment * alignment

    def _choose_length(self):
        return self._random.randrange(1, self._random.choice([100, 9000, 200_000, self._max_size // 2]))

    def put(self):
        self.close_handles()
        write_id, length = self._recorder.allocate_id(), self._random.randrange(self._max_size)
        with self._record_call("put", "command", id=write_id, offset=0, length=length) as call:
            run_command("put", "/dev/stdin", self.path, input_data=get_write_data(write_id, length))
            apply_change(self._contents, call)

    def write(self):
        name, write_id = self._random.choice(INTERFACE_NAMES), self._recorder.allocate_id()
        offset, length = self._choose_offset(self._max_size), self._choose_length()
        with self._record_call("write", name, id=write_id, offset=offset, length=length) as call:
            self._get_handle(name, "r+").write_at(offset, get_write_data(write_id, length))
            apply_change(self._contents, call)

    def append(self):
        name, write_id = self._random.choice(INTERFACE_NAMES), self._recorder.allocate_id()
        length = min(self._choose_length(), MIB // 2)
        with self._record_call("append", name, id=write_id, length=length) as call:
            call["offset"] = self._get_handle(name, "a+").append(get_write_data(write_id, length))
            apply_change(self._contents, call)

    def truncate(self):
        name, offset = self._random.choice(INTERFACE_NAMES), self._choose_offset(self._max_size)
        with self._record_call("truncate", name, offset=offset) as call:
            self._get_handle(name, "r+").truncate(offset)
            apply_change(self._contents, call)

    def _summarize_read(self, call, data):
        call["summary"] = summarize_bytes(data)
        expected = self._contents[call["offset"] : call["offset"] + call["length"]]
        if data != expected:
            indexes = [index for index, pair in enumerate(zip(data, expected)) if pair[0] != pair[1]]
            call["difference"] = {"path": self.path, "byte_count": len(indexes)}
            if indexes:
                call["difference"]["range"] = [call["offset"] + indexes[0], call["offset"] + indexes[-1] + 1]
                call["difference"]["zero_count"] = sum(data[index] == 0 for index in indexes)

    def read(self):
        name, mode = self._random.choice(INTERFACE_NAMES), self._random.choice(["r", "r", "r", "r+"])
        offset, length = self._choose_offset(len(self._contents)), self._choose_length()
        read_path = self._random.choice(["pread", "pread", "mmap", "sendfile", "aio"])
        with self._record_call("read", name, offset=offset, length=length, read_path=read_path) as call:
            self._summarize_read(call, self._get_handle(name, mode).read_through(read_path, offset, length))

    def read_sequentially(self):
        name, length = self._random.choice(INTERFACE_NAMES), self._random.choice([64 << 10, MIB, 4 * MIB])
        with self._record_call("read", name, offset=0, length=1 << 30) as call:
            data = bytearray()
            while chunk := self._get_handle(name, "r").read_at(len(data), length):
                data += chunk
            self._summarize_read(call, data)

    def get(self):
        with self._record_call("read", "command", offset=0, length=1 << 30) as call:
            self._summarize_read(call, run_command("get", self.path, "-")[0])

    def get_size(self):
        name = self._random.choice(INTERFACE_NAMES)
        with self._record_call("size", name) as call:
            call["size"] = self._interfaces[name].get_size(self.path)

    def migrate(self):
        migrate_path(self._recorder, self.path)

    def migrate_closed_file(self):
        self.close_writers()
        with self._record_call("compare_attributes", "library") as call:
            before = self._client.stat(self.path)
            self.migrate()
            call["attributes"] = list(map(dataclasses.astuple, [before, self._client.stat(self.path)]))

    def rename(self):
        name, path = self._random.choice(INTERFACE_NAMES), f"/modelled/{self._id}-{time.monotonic_ns()}"
        with self._record_call("rename", name):
            self._interfaces[name].rename(self.path, path)
            self.path = path

    def restore_from_trash(self):
        self.close_handles(self._random.choice([("r", "r+", "a+"), ("r+", "a+"), ()]))
        name = self._random.choice(INTERFACE_NAMES)
        with self._record_call("restore", name):
            self._interfaces[name].unlink(self.path)
            time.sleep(self._random.choice([0, 0, 2]))  # Longer than cold_age_s.
            run_command("trash", "restore", self.path)

    def remove(self):
        self.close_handles()
        with self._record_call("remove", "command"):
            run_command("rm", self.path)
            run_command("trash", "empty", self.path)

    def run_read_step(self):
        self._random.choice([self.read_sequentially, self.get_size, self.get])()

    def run_step(self):
        weights = {self.write: 10, self.append: 4, self.truncate: 4, self.read: 14, self.get_size: 4}
        weights |= {self.read_sequentially: 6, self.get: 1, self.put: 0.3, self.rename: 1}
        weights |= {self.migrate: 3, self.migrate_closed_file: 4, self.close_writers: 3}
        weights |= {self.restore_from_trash: 1}
        self._random.choices(list(weights), list(weights.values()))[0]()


def read_until_writes_resume(recorder, files):
    """While the file `read-only` exists, the files have no writer. They keep their other handles."""
    if not (recorder.directory / "read-only").exists():
        return
    for file in files:
        file.close_writers()
    (marker := recorder.directory / f"read-only-{recorder.index}").touch()
    while (recorder.directory / "read-only").exists():
        recorder.random.choice(files).run_read_step()
        time.sleep(0.2)
    marker.unlink()


def run_modelled(recorder):
    """Keeps two files, which remain for the loss of servers at the end."""
    interfaces = {name: open_interface(recorder.directory, name) for name in INTERFACE_NAMES}
    client, files = import_fairfs().Client(), []
    try:
        while True:
            files.append(ModelledFile(recorder, interfaces, client))
            if len(files) > 2:
                files.pop(0).remove()
            for _ in range(60):
                recorder.random.choice(files).run_step()
                read_until_writes_resume(recorder, files)
                yield
    finally:
        for file in files:
            file.close_handles()


def run_migrated_overwrites(recorder):
    """Overwrites migrated data, also while its disks are destroyed. A read is current or gives EIO."""
    interfaces = {name: open_interface(recorder.directory, name) for name in INTERFACE_NAMES}
    file_id, size = recorder.allocate_id(), recorder.random.choice([MIB // 2, 3 * MIB, 6 * MIB])
    path, fields = f"/modelled/{file_id}", {"workload": "modelled", "file": file_id}

    def write_range(file, offset, length):
        with recorder.record_call("write", offset=offset, length=length, **fields) as call:
            call["id"] = recorder.allocate_id()
            file.write_at(offset, get_write_data(call["id"], length))

    with contextlib.closing(recorder.interface.open(path, "x+")) as file:
        write_range(file, 0, size)
    run_command("migrate", path)
    files = {name: interface.open(path) for name, interface in interfaces.items()}
    try:
        for step in itertools.count():
            name, offset = recorder.random.choice(INTERFACE_NAMES), recorder.random.randrange(size)
            length = min(recorder.random.choice([100, 4096, 200_000]), size - offset)
            choice = recorder.random.random()
            if step % 200 == 199:
                write_range(files[name], 0, size)
            elif choice < 0.15:
                write_range(files[name], offset, length)
            elif choice < 0.2:
                migrate_path(recorder, path)
            else:
                arguments = {"offset": offset, "length": length, "interface": name}
                with recorder.record_call("read", stage="overwritten", **arguments, **fields) as call:
                    call["summary"] = summarize_bytes(files[name].read_at(offset, length))
            yield
    finally:
        write_range(files["library"], 0, size)
        for file in files.values():
            file.close()


def create_archive(recorder):
    for path, size in ARCHIVE_SIZES_BY_PATH.items():
        write_id = recorder.allocate_id()
        with recorder.record_call("put", file=path, id=write_id, offset=0, length=size):
            run_command("put", "/dev/stdin", path, input_data=get_write_data(write_id, size))
    run_command("migrate", "/")


def run_archive(recorder):
    """Reads files that have migrated before the first fault."""
    while True:
        path, size = recorder.random.choice(list(ARCHIVE_SIZES_BY_PATH.items()))
        offset, length = recorder.random.randrange(size), recorder.random.choice([4096, 100_000, 3 * MIB])
        fields = {"workload": "modelled", "file": path, "offset": offset, "length": length}
        with recorder.record_call("read", **fields) as call:
            with contextlib.closing(recorder.interface.open(path, "r")) as file:
                call["summary"] = summarize_bytes(file.read_at(offset, length))
        time.sleep(0.05)
        yield


def run_tree_migrator(recorder):
    while True:
        migrate_path(recorder, "/")
        yield


def run_file_migrator(recorder):
    """Migrates the files that several clients are changing."""
    paths = ["/overwrite", "/extend", "/append", "/mapped", "/fcntl", "/flock"]
    paths += ["/overwrite", "/extend", "/append", *(f"/follow-{name}" for name in INTERFACE_NAMES)]
    while True:
        migrate_path(recorder, recorder.random.choice(paths))
        yield


def read_all_files(recorder, stage, timeout_s):
    """Read each MiB of the modelled and archived files through a new library client."""
    client = import_fairfs().Client(timeout_s=timeout_s)
    paths = [f"/modelled/{name}" for name in client.list_directory("/modelled")]
    pieces = []
    for path in [*paths, *ARCHIVE_SIZES_BY_PATH]:
        key = path if path in ARCHIVE_SIZES_BY_PATH else int(os.path.basename(path).partition("-")[0])
        with recorder.record_call("size", file=key, path=path, stage=stage) as call:
            call["size"] = client.stat(path).size
        pieces += [(key, path, offset) for offset in range(0, call.get("size", 0), MIB)]

    def read_piece(piece):
        key, path, offset = piece
        fields = {"file": key, "path": path, "offset": offset, "length": MIB, "stage": stage}
        with recorder.record_call("read", **fields) as call:
            with client.open(path) as file:
                call["summary"] = summarize_bytes(file.read_at(offset, MIB))

    with ThreadPoolExecutor(max(len(pieces), 1)) as executor:
        list(executor.map(read_piece, pieces))
    for path, size in ARCHIVE_SIZES_BY_PATH.items() if stage.startswith("two_") else []:
        fields = {"file": path, "offset": 0, "length": size, "stage": stage}
        with recorder.record_call("read", interface="mount-a", **fields) as call:
            call["summary"] = summarize_bytes((recorder.directory / f"mount-a{path}").read_bytes())
        with recorder.record_call("read", interface="command", **fields) as call:
            call["summary"] = summarize_bytes(run_command("get", path, "-")[0])


def check_modelled(calls):
    """Replay the calls on each file, which never overlap its changes."""
    for file_calls in group_calls(calls, "file").values():
        contents = bytearray()
        for call in file_calls:
            operation = call["operation"]
            if operation == "append" and call["offset"] not in (None, len(contents)):
                yield f"wrong offset, expected {len(contents)}: {call}"
            if operation in _CHANGES:
                apply_change(contents, call)
            elif operation == "size" and call["size"] != len(contents):
                yield f"wrong size, expected {len(contents)}: {call}"
            elif operation == "compare_attributes" and call["attributes"][0] != call["attributes"][1]:
                yield f"a migration changed the attributes: {call}"
            elif operation == "read":
                expected = summarize_bytes(contents[call["offset"] : call["offset"] + call["length"]])
                if call["summary"] != expected:
                    yield f"wrong bytes, expected {expected}: {call}"


def is_permitted_error(call):
    """Whether docs/pools.md or the README's known issues permit the error of `call` at its stage."""
    stage, error = call.get("stage"), call["error"]
    is_timeout = error == errno.errorcode[errno.ETIMEDOUT]
    # HANG290: a hole waits for the group. Only modelled files, whose keys are numbers, have holes.
    may_wait = isinstance(call.get("file"), int)
    if stage in ("two_lost", "two_lost_restarted"):
        return is_timeout and may_wait
    if stage == "third_down":
        return error == "EIO" or (is_timeout and (may_wait or call["operation"] == "size"))
    return stage in ("three_lost", "overwritten") and error == "EIO"
