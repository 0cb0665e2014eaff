"""After a pause of 3 s, a mount discards a store to bytes that no other node has changed.

Two nodes map one file and store to disjoint counters of one page. --control omits the pause of node c0.
"""
import contextlib
import os
import signal
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison, log_event
from user_process import UserProcess

enter_private_namespaces()
signal.signal(signal.SIGALRM, lambda *_: os._exit(2))
signal.alarm(150)
with NamespaceCluster(client_count=2, uses_tmpfs=True) as cluster:
    paths = [cluster.start_mount(name) / "table" for name in cluster.client_nodes]
    paths[0].write_bytes(b"." * 4096)
    first, second = mappers = UserProcess(0), UserProcess(0)
    for mapper, path in zip(mappers, paths):
        mapper.run_statement(f"mapping = mmap.mmap(os.open('{path}', os.O_RDWR), 0)")
    first.run_statement("mapping[96:104] = b'AAAAAAAA'")
    time.sleep(1)
    with contextlib.nullcontext() if IS_CONTROL else cluster.pause("c0"):
        second.run_statement("for offset in range(0, 512, 64): mapping[offset:offset + 8] = b'BBBBBBBB'")
        second.run_statement("mapping.flush()")
    time.sleep(3)
    log_event(f"msync gave {first.try_statement('mapping.flush()')}")
    data = cluster.read_file("/table")[96:104]
    for mapper in mappers:
        mapper.process.kill()
exit_with_comparison(b"AAAAAAAA", data, data != b"AAAAAAAA")
