"""An O_APPEND write far below RLIMIT_FSIZE gives EFBIG (SIGXFSZ by default) when the metadata leader fails.

The log is also open for reading on the node. --control leaves the leader running.
"""
import collections
import os
import resource
import sys
import threading
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

enter_private_namespaces()
with NamespaceCluster(2, 1, "64MiB", uses_tmpfs=True) as cluster:
    path = cluster.start_mount("c0") / "log"
    writer = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    reader = os.open(path, os.O_RDONLY)
    leader = cluster.find_leader()
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, resource.RLIM_INFINITY))  # Python ignores SIGXFSZ.
    if "--control" not in sys.argv:
        threading.Timer(1, cluster.kill, [leader]).start()
    outcomes, deadline = collections.Counter(), time.monotonic() + 8
    while time.monotonic() < deadline:
        try:
            os.write(writer, b"record\n")
            outcomes["ok" if os.lseek(writer, 0, os.SEEK_CUR) < 1 << 40 else "position over 2^40"] += 1
        except OSError as error:
            outcomes[error.strerror] += 1
        time.sleep(0.005)
    print(f"expected only ok; got {dict(outcomes)} at size {os.fstat(writer).st_size}")
    os.close(writer), os.close(reader)
sys.exit(set(outcomes) != {"ok"})
