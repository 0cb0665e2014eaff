"""`rebalance` never returns if a job fills the new disks while it runs: it repeats cancelled moves.

--control runs the job before the command.
"""
import collections
import os
import subprocess
import sys

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.script import MIB
from harness.waiting import wait_until

fairfs = import_fairfs()
COMMAND_TIMEOUT_S = 60


def write_files(client, directory, file_count):
    data = os.urandom(MIB)
    for index in range(file_count):
        try:
            with client.open(f"{directory}/{index}", "w") as file:
                file.write_at(0, data)
        except OSError as error:
            print(f"the job stops after {index} MiB: {error}")
            return


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(2):
            cluster.add_server([256])
        cluster.bootstrap()
        with fairfs.Client(cluster.config_path, timeout_s=30) as client:
            write_files(client, "", 160)
            for _ in range(2):
                index = cluster.add_server([256])
                cluster.write_config()
                cluster.start_daemon(f"storage-{index}")
            cluster.wait_until_healthy()
            cluster.run("mkdir", "/new")
            cluster.run("layout", "set", "/new", "--servers", "2,3")
            cluster.run("job", "set", "system.repair", "--limit", "8MiB/s")
            if "--control" in sys.argv:
                write_files(client, "/new", 170)
            cluster.start_command("rebalance", "rebalance")
            if "--control" not in sys.argv:
                wait_until(lambda: cluster.get_status()["groups"]["moving"])
                write_files(client, "/new", 170)
            cluster.run("job", "remove", "system.repair")
        try:
            exit_status = cluster.processes["rebalance"].wait(COMMAND_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            exit_status = None
        print(cluster.run("df").stdout, cluster.run("status").stdout, sep="")
        print(collections.Counter(cluster.read_log("rebalance").splitlines()).most_common(4))
        print(f"expected: rebalance exits within {COMMAND_TIMEOUT_S} s; got: exit_status={exit_status}")
        return 1 if exit_status is None else 0


sys.exit(main())
