"""After `disk accept-loss`, a read of a closed file that was truncated to 0 returns old bytes or never ends.

Server 5 goes down with the whole files, which are then truncated. The other two flash drives are destroyed,
and server 5 returns. With --control, it returns with a blank drive.
"""
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from loss_support import bootstrap_cluster, replace_drives, stop_until_repaired
from operated_cluster import OperatedCluster

OLD_SIZE, TIMEOUT_S = 2 * MIB, 8


def read_length(path, length):
    with client.open(path) as file:
        try:
            data = file.read_at(0, length)
        except OSError as error:
            return error.strerror
    is_old = len(data) > sizes[path] and data == old_contents[path][:len(data)]
    return f"{len(data)} old bytes" if is_old else len(data)


def check_file(path):
    size = sizes[path]
    outcomes = {"stat": client.stat(path).size}
    for length in (size + 1, size + 4096, OLD_SIZE):
        outcomes[f"read of {length}"] = read_length(path, length)
    command = ["timeout", "--signal=KILL", str(TIMEOUT_S), "cat", mount / path[1:]]
    result = subprocess.run(command, capture_output=True)
    outcomes["cat"] = len(result.stdout) if result.returncode == 0 else f"exit status {result.returncode}"
    return None if set(outcomes.values()) == {size} else f"{path}: {outcomes}"


with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    sizes = {f"/file-{size}-{index}": size for size in (0, 100, MIB) for index in range(4)}
    old_contents = {path: make_data(path, OLD_SIZE) for path in sizes}
    cluster.write_files(old_contents)
    stop_until_repaired(cluster, "storage-5")
    with cluster.connect_client(timeout_s=60) as client:
        for path, size in sizes.items():
            with client.open(path, "r+") as file:
                file.truncate(size)
    cluster.run("migrate", "/")
    replace_drives(cluster, ["storage-3", "storage-4", *(["storage-5"] if IS_CONTROL else [])])
    mount = cluster.start_mount("mount")
    with cluster.connect_client(timeout_s=TIMEOUT_S) as client, ThreadPoolExecutor(len(sizes)) as pool:
        failures = list(filter(None, pool.map(check_file, sizes)))
    log_event(f"health: {cluster.get_status()['health']}")
    log_event(f"damaged: {cluster.try_run('find', '/', '--damaged')}")
    exit_with_comparison("each file has its truncated size", "\n  ".join(failures) or "that", failures)
