"""A `link` into a new mount's root directory deadlocks with an open of the linked file.

With --control the link is made in a subdirectory.
"""
import multiprocessing
import os
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

MOUNT_COUNT = 20
TIMEOUT_S = 20


def make_links(path, link_path):
    deadline = time.monotonic() + 1
    while time.monotonic() < deadline:
        os.link(path, link_path)
        os.unlink(link_path)


def append_and_open(local_path, remote_path):
    with open(remote_path, "ab") as file:
        file.write(b"record")
    open(local_path, "r+b").close()


with Cluster() as cluster:
    remote_mount = cluster.start_mount("remote")
    (remote_mount / "directory").mkdir()
    for index in range(MOUNT_COUNT):
        path = cluster.start_mount(f"m{index}") / f"data{index}"
        path.touch()
        link_path = path.parent / ("directory/link" if IS_CONTROL else "link")
        linker = multiprocessing.Process(target=make_links, args=(path, link_path))
        opener = multiprocessing.Process(target=append_and_open, args=(path, remote_mount / path.name))
        linker.start()
        opener.start()
        opener.join(TIMEOUT_S)
        if is_blocked := opener.is_alive():
            opener.kill()
            linker.kill()
            linker.join(3)
            print(f"link survives SIGKILL for 3 s: {linker.is_alive()}")
            break
        linker.join(TIMEOUT_S)
    print(f"mount {index + 1}: expected the open to return in {TIMEOUT_S} s; it is blocked: {is_blocked}")
exit_with_verdict(is_blocked)
