"""What a mount's descriptors do after its session has expired."""
import contextlib
import errno
import fcntl
import mmap
import os
import struct
import subprocess
from pathlib import Path
from subprocess import PIPE

import pytest

from conftest import list_processes, wait_until
from mount_support import mount_cluster, open_as, pause_processes, start_orphan_python, start_python

FIRST_UID = 61000


def test_descriptor_that_lost_its_lock_fails_until_it_unlocks(start_cluster):
    cluster = start_cluster("--servers", 2)
    with contextlib.ExitStack() as stack:
        paused, other = (
            stack.enter_context(mount_cluster(cluster, cluster.directory / name))
            for name in ("paused", "other")
        )
        for name in ("written", "read"):
            (other / name).write_bytes(b"old")
        writer, unlocked, reader, next_writer = (
            stack.enter_context(open(path, mode, 0)).fileno()
            for path, mode in [
                (paused / "written", "r+b"),
                (paused / "written", "rb"),
                (paused / "read", "rb"),
                (other / "written", "r+b"),
            ]
        )
        fcntl.lockf(writer, fcntl.LOCK_EX)
        fcntl.flock(reader, fcntl.LOCK_SH)
        assert os.pread(reader, 3, 0) == b"old"
        with pause_processes(*list_processes(paused)):
            fcntl.lockf(next_writer, fcntl.LOCK_EX)
            with open(other / "read", "rb") as next_reader:
                fcntl.flock(next_reader, fcntl.LOCK_EX)
            os.pwrite(next_writer, b"new", 0)
        for call in (lambda: os.pwrite(writer, b"bad", 0), lambda: os.pread(reader, 3, 0),
                     lambda: os.pread(unlocked, 3, 0)):
            with pytest.raises(OSError) as raised:
                call()
            assert raised.value.errno == errno.EIO
        assert subprocess.check_output(["cat"], stdin=unlocked) == b"new"
        fcntl.lockf(next_writer, fcntl.LOCK_UN)
        with pytest.raises(OSError) as raised:
            fcntl.lockf(writer, fcntl.LOCK_EX)
        assert raised.value.errno == errno.EIO
        fcntl.flock(reader, fcntl.LOCK_UN)
        fcntl.lockf(writer, fcntl.LOCK_UN)
        fcntl.lockf(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"N", 0)
        assert os.pread(next_writer, 3, 0) == b"New"


def lock_open_file_description(descriptor, operation):
    lock_type = fcntl.F_UNLCK if operation == fcntl.LOCK_UN else fcntl.F_WRLCK
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0))


DESCRIPTION_LOCK_CALLS = {"ofd": lock_open_file_description, "flock": fcntl.flock}
RELEASED_LOCK_CALLS = {
    f"{release}_{lock_file.__name__}_{target}": lock_file
    for release in ("unlock", "close")
    for lock_file in (fcntl.flock, fcntl.lockf)
    for target in ("same", "other")
}
CALLS_AFTER_CLOSE = {
    "pwrite": lambda descriptor: os.pwrite(descriptor, b"\0", 3),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 4),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 4),
}


@pytest.fixture(scope="module")
def descriptors_after_lock_loss(cluster):
    """For each file: the descriptor whose lock is lost, and another descriptor of this process.

    Each file has a user of its own, because a lost lock fails all changes of its user."""
    with contextlib.ExitStack() as stack:
        paused, other = (
            stack.enter_context(mount_cluster(cluster, cluster.directory / name))
            for name in ("paused", "other")
        )
        descriptors = {}
        lock_calls = dict.fromkeys(("written", "changed", "stored", "shared", "unattributed"), fcntl.lockf)
        lock_calls["mapped"] = lock_calls["inherited"] = fcntl.flock
        lock_calls.update({f"closed_{name}": fcntl.flock for name in CALLS_AFTER_CLOSE})
        lock_calls.update(closed_pread=lock_open_file_description, closed_copy=lock_open_file_description)
        lock_calls.update(mapped_twice=fcntl.lockf, preloaded=fcntl.lockf, **DESCRIPTION_LOCK_CALLS)
        lock_calls.update(RELEASED_LOCK_CALLS)
        for uid, (name, lock_file) in enumerate(lock_calls.items(), FIRST_UID):
            (other / name).write_bytes(b"old")
            os.chown(other / name, uid, -1)
            descriptors[name] = [stack.enter_context(open_as(uid, paused / name)).fileno() for _ in range(2)]
            lock_file(descriptors[name][0], fcntl.LOCK_EX)
        with pause_processes(*list_processes(paused)):
            for name, lock_file in lock_calls.items():
                with open(other / name, "r+b", 0) as next_holder:
                    lock_file(next_holder, fcntl.LOCK_EX)
                    next_holder.write(b"new")
        yield descriptors


def test_lost_lock_fails_write_through_second_descriptor(descriptors_after_lock_loss):
    locked, second = descriptors_after_lock_loss["written"]
    with pytest.raises(OSError) as raised:
        os.pwrite(second, b"bad", 0)
    assert raised.value.errno == errno.EIO
    fcntl.lockf(locked, fcntl.LOCK_UN)
    fcntl.lockf(locked, fcntl.LOCK_EX)
    os.pwrite(second, b"N", 0)
    assert os.pread(second, 3, 0) == b"New"


@pytest.mark.parametrize("lock_kind", DESCRIPTION_LOCK_CALLS)
def test_lost_description_lock_fails_write_through_second_descriptor(descriptors_after_lock_loss, lock_kind):
    locked, second = descriptors_after_lock_loss[lock_kind]
    with pytest.raises(OSError, match="Input/output error"):
        os.pwrite(second, b"bad", 0)
    with pytest.raises(OSError, match="Input/output error"):
        os.ftruncate(second, 0)
    assert read_in_other_process(second) == b"new"
    DESCRIPTION_LOCK_CALLS[lock_kind](locked, fcntl.LOCK_UN)
    os.pwrite(second, b"N", 0)
    assert os.pread(second, 3, 0) == b"New"


@pytest.mark.parametrize("is_lock_inherited", [True, False])
def test_lost_flock_fails_write_of_child_through_own_descriptor(
    descriptors_after_lock_loss, is_lock_inherited
):
    locked, second = descriptors_after_lock_loss["inherited"]
    path = Path(get_path(locked))
    command = ["dd", f"of={path.name}", "conv=notrunc"]
    child = subprocess.run(
        command, input=b"bad", stderr=PIPE, cwd=path.parent, user=path.stat().st_uid, timeout=120,
        pass_fds=[locked] if is_lock_inherited else [], env=os.environ | {"LC_ALL": "C"},
    )
    assert f"error writing '{path.name}': Input/output error" in child.stderr.decode()
    assert (child.returncode, read_in_other_process(second)) == (1, b"new")


def test_lost_flock_fails_write_of_child_of_another_user(descriptors_after_lock_loss):
    locked, _ = descriptors_after_lock_loss["inherited"]
    directory = Path(get_path(locked)).parent
    (directory / "guarded").write_bytes(b"new")
    (directory / "guarded").chmod(0o666)
    child = subprocess.run(
        ["dd", "of=guarded", "conv=notrunc"], input=b"bad", stderr=PIPE, cwd=directory, user=FIRST_UID - 1,
        timeout=120, env=os.environ | {"LC_ALL": "C"},
    )
    assert "error writing 'guarded': Input/output error" in child.stderr.decode()
    assert (directory / "guarded").read_bytes() == b"new"


def test_command_of_flock_fails_only_if_its_lock_was_taken(start_cluster):
    cluster = start_cluster("--servers", 2)
    updates = {
        "overwrite": 'echo "$old first" > $0',
        "rename": 'echo "$old first" > $0.new && mv $0.new $0',
        "append": "echo first >> $0",
        "remove": "rm $0",
    }
    with contextlib.ExitStack() as stack:
        contended, uncontended, other = (
            stack.enter_context(mount_cluster(cluster, cluster.directory / name)) for name in "abc"
        )
        processes = {}
        for name, update in [*updates.items(), ("uncontended", updates["rename"])]:
            (other / name).write_text("start\n")
            script = f"old=$(cat $0); echo locked; read line; {update}"
            command = ["flock", f"{name}.lock", "sh", "-c", script, name]
            processes[name] = stack.enter_context(subprocess.Popen(
                command, cwd=contended if name in updates else uncontended, stdin=PIPE, stdout=PIPE
            ))
            processes[name].stdout.readline()
        # Its lock on this file shows when the second mount's session has expired.
        command = ["flock", "marker", "sh", "-c", "echo locked; read line"]
        marker = stack.enter_context(subprocess.Popen(command, cwd=uncontended, stdin=PIPE, stdout=PIPE))
        marker.stdout.readline()
        with pause_processes(*list_processes(contended), *list_processes(uncontended)):
            for name in updates:
                script = f"echo second >> {name}"
                subprocess.run(["flock", f"{name}.lock", "sh", "-c", script], cwd=other, check=True)
            subprocess.run(["flock", other / "marker", "true"], check=True)
        marker.communicate(timeout=120)
        for process in processes.values():
            process.stdin.close()
            assert (process.wait(120) == 0) == (process is processes["uncontended"])
        (contended / "after").write_text("The locks are closed.")
        assert {(other / name).read_text() for name in updates} == {"start\nsecond\n"}
        assert (other / "uncontended").read_text() == "start first\n"


def test_lost_flock_fails_stores_through_mapping_of_second_descriptor(descriptors_after_lock_loss):
    locked, second = descriptors_after_lock_loss["mapped"]
    assert os.pread(second, 3, 0) == b"new"
    with mmap.mmap(second, 3) as mapping:
        mapping[:] = b"bad"
        with pytest.raises(OSError, match="Input/output error"):
            mapping.flush()
        assert read_in_other_process(second) == b"new"
    fcntl.flock(locked, fcntl.LOCK_UN)
    with mmap.mmap(second, 3) as mapping:
        mapping[:1] = b"N"
        mapping.flush()
    assert os.pread(second, 3, 0) == b"New"


@pytest.mark.parametrize("call_name", CALLS_AFTER_CLOSE)
def test_call_succeeds_directly_after_close_of_lost_flock(descriptors_after_lock_loss, call_name):
    locked, second = descriptors_after_lock_loss[f"closed_{call_name}"]
    with pytest.raises(OSError, match="Input/output error"):
        os.pwrite(second, b"bad", 0)
    with open(os.devnull) as replacement:
        os.dup2(replacement.fileno(), locked)  # Closes the file, and leaves a descriptor for the fixture.
        CALLS_AFTER_CLOSE[call_name](second)
    assert os.pread(second, 5, 0) == b"new\0"


@pytest.mark.parametrize("call_name", ["pread", "copy"])
def test_read_succeeds_directly_after_close_of_lost_description_lock(descriptors_after_lock_loss, call_name):
    locked, second = descriptors_after_lock_loss[f"closed_{call_name}"]
    with pytest.raises(OSError, match="Input/output error"):
        os.pread(second, 3, 0)
    with open(os.devnull) as replacement, open(f"{get_path(second)}-copy", "w+b", 0) as copy:
        os.dup2(replacement.fileno(), locked)
        if call_name == "copy":
            assert os.copy_file_range(second, copy.fileno(), 3, 0, 0) == 3
        assert os.pread(copy.fileno() if call_name == "copy" else second, 3, 0) == b"new"


def get_path(descriptor):
    return os.readlink(f"/proc/self/fd/{descriptor}")


def read_in_other_process(descriptor):
    return subprocess.check_output(["cat", get_path(descriptor)])


@pytest.mark.parametrize("call_name", ["ftruncate", "truncate", "fallocate", "copy_to", "copy_from"])
def test_lost_lock_fails_call_through_second_descriptor(descriptors_after_lock_loss, call_name):
    second = descriptors_after_lock_loss["changed"][1]
    with open(f"{get_path(second)}-{call_name}", "w+b", 0) as other_file:
        other_file.write(b"bad")
        calls = {
            "ftruncate": lambda: os.ftruncate(second, 0),
            "truncate": lambda: os.truncate(get_path(second), 0),
            "fallocate": lambda: os.posix_fallocate(second, 0, 10),
            "copy_to": lambda: os.copy_file_range(other_file.fileno(), second, 3, 0, 0),
            "copy_from": lambda: os.copy_file_range(second, other_file.fileno(), 3, 0, 0),
        }
        with pytest.raises(OSError) as raised:
            calls[call_name]()
    assert raised.value.errno == errno.EIO
    assert read_in_other_process(second) == b"new"


def test_lost_lock_fails_stores_through_mapping_of_its_owner(descriptors_after_lock_loss):
    second = descriptors_after_lock_loss["stored"][1]
    with mmap.mmap(second, 3) as mapping:
        mapping[:] = b"bad"
        with pytest.raises(OSError) as raised:
            mapping.flush()
        assert raised.value.errno == errno.EIO
        assert read_in_other_process(second) == b"new"


@pytest.mark.parametrize("name", RELEASED_LOCK_CALLS)
def test_store_under_lost_lock_fails_after_its_release(descriptors_after_lock_loss, name):
    locked, second = descriptors_after_lock_loss[name]
    path = Path(get_path(second))
    uid = path.stat().st_uid
    if name.endswith("other"):
        path = path.with_suffix(".data")
        path.write_bytes(b"new")
        os.chown(path, uid, -1)
    with open_as(uid, path) as file, mmap.mmap(file.fileno(), 3) as mapping, open(os.devnull) as null_file:
        mapping[:] = b"bad"
        if name.startswith("unlock"):
            RELEASED_LOCK_CALLS[name](locked, fcntl.LOCK_UN)
        else:
            # The fixture closes this descriptor number.
            os.dup2(null_file.fileno(), locked)
        with pytest.raises(OSError, match="Input/output error"):
            mapping.flush()
        if name.startswith("close") and name.endswith("same"):
            # After the failed write-back of that close, the kernel sends only the asynchronous release.
            wait_until(lambda: mapping[:] != b"bad")
        assert mapping[:] == read_in_other_process(file.fileno()) == b"new"
        mapping[:1] = b"N"
        mapping.flush()
        assert read_in_other_process(file.fileno()) == b"New"


def test_lost_lock_keeps_stores_of_another_process(descriptors_after_lock_loss):
    locked, _ = descriptors_after_lock_loss["shared"]
    # The second mapping makes the kernel write back through the descriptor that has lost its lock.
    source = """
        import mmap
        with open(sys.argv[1], "r+b", 0) as file, mmap.mmap(file.fileno(), 3) as mapping, mmap.mmap(0, 3):
            mapping[:1] = b"N"
            mapping.flush()"""
    writer = start_orphan_python(source, get_path(locked), prints_exit_status=True, stdin=locked, stdout=PIPE)
    assert writer.communicate(timeout=120)[0] == "0\n"
    assert read_in_other_process(locked) == b"New"


def test_lost_lock_fails_stores_beside_another_process_that_writes(descriptors_after_lock_loss):
    second = descriptors_after_lock_loss["unattributed"][1]
    source = "os.open(sys.argv[1], os.O_RDWR); print(flush=True); sys.stdin.read()"
    with start_orphan_python(source, get_path(second), stdin=PIPE, stdout=PIPE) as other_writer:
        other_writer.stdout.readline()
        with mmap.mmap(second, 3) as mapping, pytest.raises(OSError):
            mapping[:] = b"bad"
            mapping.flush()


def check_store_fails_beside_later_mapping(descriptor, is_page_preloaded):
    """The kernel writes back through the descriptor of the other process, which has lost no lock."""
    source = f"""
        import mmap
        mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 3)
        print({is_page_preloaded} and mapping[0], flush=True)
        sys.stdin.read() """
    with mmap.mmap(descriptor, 3) as mapping, start_orphan_python(
        source, get_path(descriptor), stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as other_process:
        other_process.stdout.readline()
        mapping[:] = b"bad"
        with pytest.raises(OSError, match="Input/output error"):
            mapping.flush()
        assert read_in_other_process(descriptor) == b"new"


def test_lost_lock_fails_stores_beside_later_mapping(descriptors_after_lock_loss):
    descriptor = descriptors_after_lock_loss["mapped_twice"][1]
    check_store_fails_beside_later_mapping(descriptor, is_page_preloaded=False)


def test_lost_lock_fails_stores_to_page_that_another_process_has_read(descriptors_after_lock_loss):
    descriptor = descriptors_after_lock_loss["preloaded"][1]
    check_store_fails_beside_later_mapping(descriptor, is_page_preloaded=True)


@pytest.mark.parametrize("is_holder_last", [False, True])
def test_fsync_reports_modification_time_of_stores_beside_lock_holder(cluster, tmp_path, is_holder_last):
    source = """
        import fcntl, mmap
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_SH, 1)
        mapping = mmap.mmap(descriptor, 3, prot=mmap.PROT_READ)
        print(mapping[0], flush=True)
        sys.stdin.read() """
    with contextlib.ExitStack() as stack:
        path, other_path = (
            stack.enter_context(mount_cluster(cluster, tmp_path / name)) / tmp_path.name for name in "ab"
        )
        path.write_bytes(b"old")
        os.utime(path, (1, 1))
        descriptor = stack.enter_context(open(path, "r+b", 0)).fileno()
        mapping = stack.enter_context(mmap.mmap(descriptor, 3))
        holder = start_python(source, path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        stack.enter_context(holder)
        holder.stdout.readline()
        if not is_holder_last:
            mapping = stack.enter_context(mmap.mmap(stack.enter_context(open(path, "r+b", 0)).fileno(), 3))
        mapping[:] = b"new"
        mapping.flush()
        assert other_path.stat().st_mtime > 1


@pytest.mark.parametrize("call", ["close", "fsync_of_new_descriptor", "last_munmap"])
def test_modification_time_of_stores_is_reported_beside_later_mapping(cluster, tmp_path, call):
    with contextlib.ExitStack() as stack:
        path, other_path = (
            stack.enter_context(mount_cluster(cluster, tmp_path / name)) / tmp_path.name for name in "ab"
        )
        path.write_bytes(b"old")
        os.utime(path, (1, 1))
        file = stack.enter_context(open(path, "r+b", 0))
        with mmap.mmap(file.fileno(), 3) as mapping:
            stack.enter_context(mmap.mmap(stack.enter_context(open(path, "r+b", 0)).fileno(), 3))
            if call == "last_munmap":
                file.close()
            mapping[:] = b"new"
        if call == "fsync_of_new_descriptor":
            os.fsync(stack.enter_context(open(path, "rb", 0)).fileno())
        else:
            file.close()
        wait_until(lambda: other_path.stat().st_mtime > 1, timeout_s=10 if call == "last_munmap" else 0)
