"""An appender that is cut off from the storage servers blocks all other appenders for as long as that lasts.

The manual bounds every wait for a cut-off client by the session timeout of 20 s. The partition here lasts 60
s. With --control the writer is cut off from all nodes.
"""
import os
import sys
import threading
import time

from namespace_cluster import Cluster, enter_private_namespaces

PARTITION_S = 60
MAX_WAIT_S = 30


def main():
    enter_private_namespaces()
    with Cluster(storage_count=3, client_count=2) as cluster:
        failed_log, healthy_log = (
            os.open(cluster.add_mount(node) / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            for node in cluster.client_nodes
        )
        os.write(failed_log, b"first line\n")
        durations = {}

        def start_call(name, function):
            def measure_call():
                start_time = time.monotonic()
                function()
                durations[name] = time.monotonic() - start_time

            thread = threading.Thread(target=measure_call)
            thread.start()
            return thread

        cluster.cut_links(["c0"], cluster.storage_nodes)
        threads = [start_call("c0 append", lambda: os.write(failed_log, b"second line\n"))]
        time.sleep(0.5)
        if "--control" in sys.argv:
            cluster.cut_links(["c0"], cluster.nodes)
        threads += [start_call("healthy append", lambda: os.write(healthy_log, b"third line\n"))]
        time.sleep(PARTITION_S)
        cluster.restore_links()
        for thread in threads:
            thread.join(30)
        for descriptor in (failed_log, healthy_log):
            os.close(descriptor)
    healthy_durations = {name: duration for name, duration in durations.items() if name.startswith("healthy")}
    for name, duration in healthy_durations.items():
        print(f"{name}: expected at most {MAX_WAIT_S} s, got {duration:.1f} s")
    return 1 if max(healthy_durations.values()) > MAX_WAIT_S else 0


if __name__ == "__main__":
    sys.exit(main())
