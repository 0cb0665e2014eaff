"""An append follows an empty reservation if another write ends at a multiple of 64 KiB.

c1 reserves 1 MiB while the storage servers drop its large packets, and dies. In the case "append", the
earlier, paused append of c0 with the same offset takes the head. In the case "pwrite", a plain write does.
--control makes the data of c0 10 bytes longer.
"""
import itertools
import os
import signal
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict, report_difference
from user_process import UserProcess

LENGTH = 128 * KIB + (10 if IS_CONTROL else 0)

enter_private_namespaces()
signal.signal(signal.SIGALRM, lambda *_: os._exit(2))
signal.alarm(170)
with NamespaceCluster(client_count=4, uses_tmpfs=True) as cluster:
    mounts = {name: cluster.start_mount(name) for name in cluster.client_nodes}

    def run_nft(command: str) -> None:
        for node in cluster.storage_nodes:
            assert cluster.start_on_node(f"nft-{node}", node, "nft", command).wait() == 0

    def drop_large_packets(client: str) -> None:
        run_nft(
            f"add table ip {client}; add chain ip {client} input {{ type filter hook input priority 0; }}; "
            f"add rule ip {client} input ip saddr {cluster.addresses[client]} meta length gt 1000 drop"
        )

    def open_appender(client: str, name: str) -> UserProcess:
        appender = UserProcess(0)
        path = mounts[client] / name
        appender.run_statement(f"log = os.open('{path}', os.O_WRONLY | os.O_APPEND | os.O_CREAT)")
        appender.run_statement(f"os.write(log, b'I' * {64 * KIB})")
        return appender

    differences = []
    for case, victim in (("pwrite", "c3"), ("append", "c1")):
        survivor, dying, last = (open_appender(client, case) for client in ("c0", victim, "c2"))
        drop_large_packets(victim)
        if case == "append":
            drop_large_packets("c0")
            survivor.start_statement(f"os.write(log, b'A' * {LENGTH})")
            time.sleep(1)
            cluster.send_signal(signal.SIGSTOP, "c0")
        dying.start_statement(f"os.write(log, b'B' * {MIB})")
        time.sleep(4 if case == "append" else 1)
        cluster.kill(victim)
        if case == "append":
            run_nft("delete table ip c0")
            cluster.send_signal(signal.SIGCONT, "c0")
            assert survivor.read_result() == "ok"
        else:
            survivor.run_statement(f"plain = os.open('{mounts['c0'] / case}', os.O_WRONLY)")
            survivor.run_statement(f"os.pwrite(plain, b'A' * {LENGTH}, os.fstat(plain).st_size)")
        last.run_statement("os.write(log, b'C' * 10)")
        data = cluster.read_file(f"/{case}")
        print(f"{case}:", [(chr(byte), len(list(run))) for byte, run in itertools.groupby(data)])
        assert b"B" not in data, "a part of the dead appender's record is stored"
        differences.append(report_difference(f"zero bytes in the case {case}", 0, data.count(0)))
        for appender in (survivor, dying, last):
            appender.process.kill()
exit_with_verdict(any(differences))
