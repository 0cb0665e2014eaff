"""The retry of a committed write gets a new version, and hides a later write that is then acknowledged.

By default the second server dies and the operator runs `disk accept-loss`. With --restart it only restarts.
With --rollback it returns with an older disk image, and no operator acts.
With --control, the reply to the first write is delivered, so that write is not retried.
"""
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.build import import_fairfs
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event
from harness.waiting import poll_until

enter_private_namespaces()
fairfs = import_fairfs()
BLOCK_SIZE = 4096
executor = ThreadPoolExecutor()

with NamespaceCluster(storage_count=3, client_count=3) as cluster:
    assert cluster.try_run("layout", "set", "/", "--servers", "0,1")[0] == 0
    clients, files = [], []
    for node in cluster.client_nodes:
        with cluster.use_network_of(node):
            clients.append(fairfs.Client(cluster.config_path, timeout_s=120))
            files.append(clients[-1].open("/file", "r+" if files else "w+"))
            files[-1].write_at(0, b"0" * BLOCK_SIZE)
    first_writer, second_writer, reader = files

    # A write is delayed only if the client is cut off from the primary.
    cluster.cut_links(["c2"], ["storage-0"])
    probe = executor.submit(reader.write_at, 0, b"0" * BLOCK_SIZE)
    primary, secondary = (
        ("storage-1", "storage-0") if poll_until(probe.done, 0.7) else ("storage-0", "storage-1")
    )
    cluster.restore_links()
    probe.result()

    disk_path, image_path = cluster.directory / secondary / "disk-0", cluster.directory / "image"
    if "--rollback" in sys.argv:
        cluster.send_signal(signal.SIGSTOP, secondary)
        subprocess.run(["cp", "--sparse=always", disk_path, image_path], check=True)
        cluster.send_signal(signal.SIGCONT, secondary)
        time.sleep(1)

    if "--control" not in sys.argv:
        cluster.cut_links([primary], ["c0"], is_two_way=False, rule_id="reply")
    first_write = executor.submit(first_writer.write_at, 0, b"A" * BLOCK_SIZE)
    assert poll_until(lambda: reader.read_at(0, 1) == b"A", 1)
    log_event("a reader has seen A; the write of B starts")
    cluster.cut_links([primary], [secondary], rule_id="replication")
    second_write = executor.submit(second_writer.write_at, 0, b"B" * BLOCK_SIZE)
    time.sleep(0.2)
    cluster.cut_links(["c1"], cluster.storage_nodes, rule_id="client")
    cluster.kill(primary)
    log_event(f"killed the primary {primary}")
    first_write.result()
    log_event(f"A is acknowledged; read {reader.read_at(0, 1)}")
    reader.write_at(16 * BLOCK_SIZE, b"waits for the failover")
    time.sleep(1)

    cluster.kill(secondary)
    time.sleep(2)
    for rule_id in ("reply", "replication"):
        cluster.restore_links(rule_id)
    cluster.start_daemons(primary)
    time.sleep(3)
    if "--rollback" in sys.argv:
        image_path.rename(disk_path)
    if "--restart" in sys.argv or "--rollback" in sys.argv:
        cluster.start_daemons(secondary)
    else:
        log_event(f"accept-loss: {cluster.try_run('disk', 'accept-loss')}")
    log_event(f"problems: {cluster.poll_problems(8)}")
    log_event(f"read {reader.read_at(0, 1)}")
    assert not second_write.done()
    cluster.restore_links("client")
    second_write.result()
    actual = [file.read_at(0, 1) for file in files]
    log_event(f"B is acknowledged; expected B on all clients, got {actual}")
os._exit(int(actual != [b"B"] * 3))
