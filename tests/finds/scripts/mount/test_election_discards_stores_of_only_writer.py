"""An election discards the stores of a file's only client, whose msync calls caused a defragmentation.

The program updates single counters of a mapped table and calls msync. It then stores to the other pages.
The metadata leader is killed. --control omits the election. --munmap ends with munmap and close, not msync.
"""
import os
import signal
import sys
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison, log_event
from user_process import UserProcess

FILE_SIZE, PAGE_SIZE, MARKER = 65536, 4096, b"STORED"
OFFSETS = range(8 * PAGE_SIZE, FILE_SIZE, PAGE_SIZE)

enter_private_namespaces()
signal.signal(signal.SIGALRM, lambda *_: os._exit(2))
signal.alarm(170)
with NamespaceCluster(client_count=1, uses_tmpfs=True) as cluster:
    path = cluster.start_mount("c0") / "table"
    path.write_bytes(b"." * FILE_SIZE)
    mapper = UserProcess(0)
    mapper.run_statement(f"fd = os.open('{path}', os.O_RDWR); mapping = mmap.mmap(fd, 0); mapping[:]")
    for offset in range(0, 8 * PAGE_SIZE, 64):
        mapper.run_statement(f"mapping[{offset}] = 1; mapping.flush()")
    time.sleep(1)
    for offset in OFFSETS:
        mapper.run_statement(f"mapping[{offset}:{offset + len(MARKER)}] = {MARKER}")
    if not IS_CONTROL:
        cluster.kill(cluster.find_leader())
    time.sleep(6)
    for statement in ("mapping.close()" if "--munmap" in sys.argv else "mapping.flush()", "os.close(fd)"):
        log_event(f"{statement} gave {mapper.try_statement(statement)}")
    data = cluster.read_file("/table")
    lost_count = sum(not data.startswith(MARKER, offset) for offset in OFFSETS)
    log_event([line for line in cluster.read_log("c0").splitlines() if "discarded" in line][:1])
    mapper.process.kill()
exit_with_comparison("no lost store", f"{lost_count} of {len(OFFSETS)} stores are lost", lost_count)
