"""Follows "Add a server" of docs/operations.md while a MUNGE user's job writes and reads files.

The package recommends munge, so `apt install` starts munged on the new host with a newly generated key. The
manual starts the storage server before it copies the site's MUNGE key. Expected: no request fails (the site's
key is copied at the end). With --control the new host has the site's key.
"""
import collections
import os
import sys
import time

from harness.build import import_fairfs
from harness.dns import HostNameCluster
from harness.namespaces import enter_namespaces
from harness.script import IS_CONTROL, MIB
from harness.users import call_as, get_outcome

UID = 61001
FILE_SIZE = 8 * MIB


def main():
    enter_namespaces("net", "mount")
    with HostNameCluster(server_count=3) as cluster:
        cluster.start_munged()
        cluster.bootstrap()
        fairfs = import_fairfs()
        data = os.urandom(FILE_SIZE)
        with fairfs.Client() as client:
            client.make_directory("/scratch", 0o777)

        def write_file(client, path):
            with client.open(path, "wb") as file:
                file.write(data)
            return "ok"

        def read_file(client, path):
            with client.open(path, "rb") as file:
                return "ok" if file.read() == data else "wrong data"

        def run_as_user(function, paths):
            def count_outcomes():
                client = fairfs.Client(timeout_s=30)
                return collections.Counter(get_outcome(function, client, path) for path in paths)

            return call_as(UID, count_outcomes, timeout_s=180)

        old_paths = [f"/scratch/old-{index}" for index in range(20)]
        print("writes before the addition:", dict(run_as_user(write_file, old_paths)))

        cluster.start_munged("munge-new", key_name="munge" if IS_CONTROL else "munge-new")
        cluster.add_sparse_server("127.0.2.4", "512MiB")
        cluster.write_config()
        new_host_config_path = cluster.directory / "cluster-new.toml"  # Differs only in munge_socket.
        cluster.write_config(new_host_config_path, munge_name="munge-new")
        cluster.start_daemon("storage-3", "--config", new_host_config_path)
        cluster.wait_until_healthy()
        time.sleep(1)

        print("expected: ok for all 20 files in each step")
        outcomes = [run_as_user(write_file, [f"/scratch/new-{index}" for index in range(20)])]
        print("writes of new files:", dict(outcomes[-1]))
        cluster.run("rebalance", "--tolerance", 1)
        outcomes.append(run_as_user(read_file, old_paths))
        print("reads of old files after `rebalance`:", dict(outcomes[-1]))
        has_warning = "storage server 3 could not verify" in cluster.run("status").stdout
        print(f"warning of `status`: expected {not IS_CONTROL}, got {has_warning}")

        cluster.kill("munge-new")
        cluster.start_munged("munge-new", key_name="munge")
        print("reads with the site's key on the new host:", dict(run_as_user(read_file, old_paths)))
        return 0 if all(set(outcome) == {"ok"} for outcome in outcomes) and has_warning != IS_CONTROL else 1


if __name__ == "__main__":
    sys.exit(main())
