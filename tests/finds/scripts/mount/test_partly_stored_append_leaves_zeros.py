"""The rest of a partly stored append stays as zeros if its mount dies and another append follows.

The head of the record of c0 has 10 bytes, and the storage servers drop the larger packets of its tail.
--control omits that rule, so the append ends before the mount dies.
"""
import os
import signal
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, KIB, exit_with_verdict, report_difference
from user_process import UserProcess

enter_private_namespaces()
signal.signal(signal.SIGALRM, lambda *_: os._exit(2))
signal.alarm(150)
with NamespaceCluster(client_count=2, uses_tmpfs=True) as cluster:
    first, second = (cluster.start_mount(name) for name in cluster.client_nodes)
    appender = UserProcess(0)
    appender.run_statement(f"log = os.open('{first / 'log'}', os.O_WRONLY | os.O_APPEND | os.O_CREAT)")
    appender.run_statement(f"os.write(log, b'A' * {64 * KIB - 10})")
    for node in [] if IS_CONTROL else cluster.storage_nodes:
        cluster.start_on_node(
            f"mtu-{node}",
            node,
            "nft",
            f"add table ip large; add chain ip large input {{ type filter hook input priority 0; }}; "
            f"add rule ip large input ip saddr {cluster.addresses['c0']} meta length gt 1000 drop",
        ).wait()
    appender.start_statement(f"os.write(log, b'B' * {100 * KIB})")
    time.sleep(1)
    cluster.kill("c0")
    with open(second / "log", "ab", 0) as file:
        file.write(b"C" * 10)
    zero_count = cluster.read_file("/log").count(0)
    appender.process.kill()
exit_with_verdict(report_difference("zero bytes", 0, zero_count))
