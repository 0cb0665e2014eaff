"""A late write-back lands in a file that another node has since truncated to 0 and extended.

--control omits the pause of the mapping's mount.
"""
import contextlib
import os
import signal
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison, log_event
from user_process import UserProcess

FILE_SIZE = 65536

enter_private_namespaces()
signal.signal(signal.SIGALRM, lambda *_: os._exit(2))
signal.alarm(150)
with NamespaceCluster(client_count=2, uses_tmpfs=True) as cluster:
    first, second = (cluster.start_mount(name) for name in cluster.client_nodes)
    (second / "table").write_bytes(bytes(FILE_SIZE))
    mapper = UserProcess(0)
    mapper.run_statement(f"mapping = mmap.mmap(os.open('{first / 'table'}', os.O_RDWR), 0)")
    mapper.run_statement("mapping[:8] = b'earlier!'")
    time.sleep(1)
    with contextlib.nullcontext() if IS_CONTROL else cluster.pause("c0"):
        with open(second / "table", "wb", 0) as file:
            file.truncate(FILE_SIZE)
            os.fsync(file.fileno())
        assert (second / "table").read_bytes() == bytes(FILE_SIZE)
    time.sleep(3)
    log_event(f"msync gave {mapper.try_statement('mapping.flush()')}")
    data = cluster.read_file("/table")[:8]
    mapper.process.kill()
exit_with_comparison(bytes(8), data, data != bytes(8))
