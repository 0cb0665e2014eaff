"""After `metadata attach --force`, reads of lost chunks wait for ever, and `disk accept-loss` is refused.

Two of four servers are dead, and the code is 2+1. --control accepts their loss without a restore.
"""
import errno
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from operated_cluster import OperatedCluster


def read_file(path):
    try:
        with client.open(path) as file:
            return "intact" if file.read_at(0, 5 * MIB) == contents[path] else "wrong data"
    except OSError as error:
        return errno.errorcode[error.errno]


with OperatedCluster() as cluster:
    for _ in range(4):
        cluster.add_server([512])
    cluster.bootstrap()
    cluster.run("pool", "set", "capacity", "--code", "2+1")
    contents = {f"/file-{index}": make_data(index, 4 * MIB) for index in range(12)}
    cluster.write_files(contents)
    cluster.run("migrate", "/")
    cluster.run("metadata", "backup", cluster.backup_path)
    if IS_CONTROL:
        cluster.kill("storage-2", "storage-3")
        time.sleep(5)
    else:
        cluster.erase_metadata()
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_daemons("metadata-0", "storage-0", "storage-1")
        cluster.run("metadata", "attach", "--force", timeout_s=120)
    for disk in cluster.get_status()["disks"]:
        if not disk["is_up"]:
            cluster.log_command("disk", "accept-loss", disk["id"])
    time.sleep(5)
    with cluster.connect_client(timeout_s=40) as client, ThreadPoolExecutor(12) as executor:
        outcomes = Counter(executor.map(read_file, contents))
    log_event(cluster.get_status()["problems"])
    exit_with_comparison("each read gives its data or EIO", dict(outcomes), set(outcomes) - {"intact", "EIO"})
