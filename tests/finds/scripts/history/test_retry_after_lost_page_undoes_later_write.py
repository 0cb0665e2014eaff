"""A retried write takes effect twice, and replaces another client's later acknowledged write.

The primary crashes during the write, while the secondary has a damaged index page. The writer is cut off for
about 8 s. Another client reads the write, and overwrites it. --control omits the damage.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import library_client as binding
from namespace_cluster import enter_private_namespaces
from test_append_is_duplicated_after_lost_page import FILE_COUNT, HEADER, damage_index_pages, restart_server
from tmpfs_cluster import TmpfsCluster


def open_files(cluster, node):
    with cluster.use_network_of(node):
        client = binding.Client(cluster.config_path)
    flags = binding.READ | binding.WRITE | binding.CREATE
    return [client.open_file(f"/file{index}", flags) for index in range(FILE_COUNT)]


def main():
    enter_private_namespaces()
    is_control = "--control" in sys.argv
    with TmpfsCluster(2, 2, "64MiB") as cluster, ThreadPoolExecutor(FILE_COUNT) as pool:
        first_files, second_files = open_files(cluster, "c0"), open_files(cluster, "c1")
        for file in first_files:
            file.write_at(0, HEADER)
        restart_server(cluster, "s0")  # A start writes the index pages.
        assert not cluster.wait_until_healthy(30), "the cluster is not healthy after the first restart"
        restart_server(cluster, "s0", lambda: is_control or damage_index_pages(cluster.directory / "s0.disk"))
        assert not cluster.wait_until_healthy(30), "the cluster is not healthy after the second restart"
        futures = [pool.submit(file.write_at, 0, b"old") for file in first_files]
        time.sleep(0.03)
        cluster.kill_processes("s1")
        cluster.cut_links(["c0"], cluster.daemon_nodes)
        time.sleep(1)
        cluster.start_daemon("s1")
        time.sleep(6)
        overwritten_files = [file for file in second_files if file.read_at(0, 3, 30000) == b"old"]
        for file in overwritten_files:
            file.write_at(0, b"new", 30000)
        cluster.restore_links()
        for future in futures:
            future.result(90)
        lost_count = sum(file.read_at(0, 3, 30000) != b"new" for file in overwritten_files)
    assert overwritten_files, "no verdict: no file had the interrupted write, so none was overwritten"
    print(f"expected: b'new' in all {len(overwritten_files)} files in which it has replaced b'old'")
    print(f"got: b'old' again in {lost_count}")
    return int(lost_count != 0)


if __name__ == "__main__":
    sys.exit(main())
