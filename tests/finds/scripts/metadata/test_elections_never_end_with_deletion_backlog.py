"""With millions of pending deletions, each new metadata leader is deposed before it has started, for ever.

$FILE_COUNT files (default 3,000,000) are purged while the storage servers are down, and the metadata leader
is restarted. The storage servers then start again. --control keeps them up during the purge.
"""
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import BUILD, IS_CONTROL, SOURCE, LocalCluster, wait_until

FILE_COUNT = int(os.environ.get("FILE_COUNT", 3_000_000))
FILES_PER_PROCESS = 25_000
OBSERVATION_TIME_S = 60
STORAGE_SELECTION = ["--server", "0", "--server", "1"]


def create_files(cluster):
    program = cluster.directory / "create_files"
    subprocess.run(
        [
            "cc",
            "-O2",
            "-o",
            program,
            Path(__file__).with_name("create_files.c"),
            f"-I{SOURCE}/include",
            f"-L{BUILD}/lib",
            f"-Wl,-rpath,{BUILD}/lib",
            "-lfairfs",
            "-lpthread",
        ],
        check=True,
    )
    cluster.run_command("mkdir", "/scratch")

    def run_process(index):
        subprocess.run([program, f"/scratch/{index}", str(FILES_PER_PROCESS), "96"], check=True, timeout=600)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run_process, range(FILE_COUNT // FILES_PER_PROCESS)))
    assert wait_until(lambda: cluster.get_status().get("session_count") == 0, 120, interval_s=1)


def count_elections(cluster):
    return sum(cluster.read_log("metadata", index).count("is the leader from") for index in range(3))


def main():
    with LocalCluster(server_count=2, disk_size="2GiB") as cluster:
        create_files(cluster)
        if not IS_CONTROL:
            cluster.run_cluster_command("kill", *STORAGE_SELECTION)
        print(
            cluster.run_command("purge", "/scratch", "--unmodified-for", "1s", "-q", timeout_s=900).stderr,
            end="",
        )
        status = cluster.get_status()
        print("pending deletions:", status["pending_deletion_count"])
        election_count = count_elections(cluster)
        cluster.run_cluster_command("restart", "--metadata", cluster.find_leader(), "--no-wait")
        cluster.run_cluster_command("restart", *STORAGE_SELECTION, "--no-wait")
        deadline = time.monotonic() + OBSERVATION_TIME_S
        exit_codes = []
        while time.monotonic() < deadline:
            exit_codes.append(
                cluster.run_command("mkdir", f"/probe{len(exit_codes)}", check=False, timeout_s=20).returncode
            )
            time.sleep(1)
        election_count = count_elections(cluster) - election_count
        print("expected: one election and no failed mkdir, as all daemons are up")
        print(
            f"got: {election_count} elections in {OBSERVATION_TIME_S} s; "
            f"{len(exit_codes) - exit_codes.count(0)} of {len(exit_codes)} mkdir commands failed"
        )
        print("the end of a log:", *cluster.read_log("metadata", 0).splitlines()[-4:], sep="\n  ")
    return 1 if election_count >= 10 else 0


if __name__ == "__main__":
    sys.exit(main())
