"""After a 26 s partition, a descriptor of a file that was created with mode 0444 is not reopened.

cp, tar and git create read-only files in this way. With --control the mode is 0644.
"""
import contextlib
import fcntl
import mmap
import os
import sys
import time

from namespace_cluster import Cluster, enter_private_namespaces

USER_ID = 65534
PARTITION_S = 26


@contextlib.contextmanager
def act_as_user():
    os.setegid(USER_ID)
    os.seteuid(USER_ID)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


def main():
    enter_private_namespaces()
    mode = 0o644 if "--control" in sys.argv else 0o444
    failures = []
    with Cluster(storage_count=3, client_count=2) as cluster:
        writer_mount, reader_mount = cluster.add_mount("c0"), cluster.add_mount("c1")
        (writer_mount / "shared").mkdir()
        (writer_mount / "shared").chmod(0o777)
        with act_as_user():
            descriptor = os.open(writer_mount / "shared/output", os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
            os.pwrite(descriptor, b"%08d" % 0, 0)
        cluster.cut_links(["c0"], cluster.nodes)
        time.sleep(PARTITION_S)
        cluster.restore_links()
        time.sleep(10)
        print(f"mode {mode:04o}; problems 10 s after the partition: {cluster.get_status()['problems']}")

        with open(reader_mount / "shared/output", "rb") as reader:
            mapping = mmap.mmap(reader.fileno(), 8, prot=mmap.PROT_READ)
            stale_count = 0
            for number in range(1, 21):
                mapping[:8]  # Loads the page.
                with act_as_user():
                    os.pwrite(descriptor, b"%08d" % number, 0)
                stale_count += mapping[:8] != b"%08d" % number
            mapping.close()
        print(f"mapping on another mount after write(): expected 0 stale reads, got {stale_count} of 20")
        failures += ["stale mapping"] if stale_count else []

        calls = {
            "pwrite at 1 MiB": lambda: os.pwrite(descriptor, b"x" * 4096, 1 << 20),
            "ftruncate": lambda: os.ftruncate(descriptor, 4),
            "flock": lambda: fcntl.flock(descriptor, fcntl.LOCK_EX),
        }
        for name, call in calls.items():
            try:
                with act_as_user():
                    call()
                print(f"{name}: expected success, got success")
            except OSError as error:
                print(f"{name}: expected success, got {error}")
                failures.append(name)
        os.close(descriptor)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
