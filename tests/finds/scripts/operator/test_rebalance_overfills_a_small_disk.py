"""`rebalance` moves a group to a disk that is smaller than the group, and applications get ENOSPC.

--control adds a disk of 256 MiB instead of 64 MiB. --background lets the background rebalancer make the move.
"""
import os
import subprocess
import sys
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.script import MIB

fairfs = import_fairfs()
FILE_COUNT = 680
COMMAND_TIMEOUT_S = 15


def run_with_timeout(cluster, *arguments):
    """Return true if the command succeeds within COMMAND_TIMEOUT_S."""
    try:
        result = cluster.run(*arguments, check=False, timeout_s=COMMAND_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        print(f"{arguments} has not returned after {COMMAND_TIMEOUT_S} s")
        return False
    print(f"{arguments} exited with {result.returncode}: {result.stdout[-300:]}{result.stderr}", end="")
    return result.returncode == 0


def count_failed_overwrites(client):
    errors = []
    for index in range(FILE_COUNT):
        try:
            with client.open(f"/file-{index}", "r+") as file:
                file.write_at(0, os.urandom(65536))
        except OSError as error:
            errors.append(error)
            if len(errors) == 20:
                break
    print(f"{len(errors)} overwrites failed", *errors[:1])
    return len(errors)


def main():
    with ConfiguredCluster() as cluster:
        cluster.add_server([1024], rack="r0")
        cluster.add_server([1024], rack="r1")
        cluster.bootstrap()
        with fairfs.Client(config_path=str(cluster.config_path), timeout_s=5) as client:
            data = os.urandom(MIB)
            for index in range(FILE_COUNT):
                with client.open(f"/file-{index}", "w") as file:
                    file.write_at(0, data)
            path = cluster.add_disk(1, 256 if "--control" in sys.argv else 64)
            cluster.write_config()
            cluster.restart("storage-1")
            cluster.wait_until_healthy()
            print(cluster.run("df").stdout)

            if "--background" in sys.argv:
                time.sleep(70)
                has_finished = run_with_timeout(cluster, "status", "--wait", 5)
            else:
                has_finished = run_with_timeout(cluster, "rebalance")
            print(cluster.run("df").stdout, cluster.run("status").stdout, sep="")
            failure_count = count_failed_overwrites(client)
            if not has_finished:
                run_with_timeout(cluster, "disk", "drain", cluster.find_disk(path)["id"])
                count_failed_overwrites(client)
        print("expected: the moves finish, and no overwrite fails")
        print(f"got: has_finished={has_finished}, failure_count={failure_count}")
        return 0 if has_finished and failure_count == 0 else 1


sys.exit(main())
