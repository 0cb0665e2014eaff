"""2,000 ranks of one job list a directory of 2,000 files at the same time. There is no fault.

Expected (B9, F11, X12): every listing ends, in about the time that the same listings take when only 200 are
in flight, as with --control.
"""
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.build import BUILD_DIRECTORY, SOURCE_DIRECTORY
from harness.library_client import CREATE, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

NODE_COUNT, FILE_COUNT, TIMEOUT_S = 20, 2000, int(os.environ.get("TIMEOUT_S", 45))
THREAD_COUNT, LISTINGS_PER_THREAD = (10, 10) if "--control" in sys.argv else (100, 1)


def get_cpu_time_s(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=2, client_count=1) as cluster:
        program, output_path = cluster.directory / "list_directory", cluster.directory / "listings"
        subprocess.run(
            [
                "gcc",
                "-O2",
                "-o",
                program,
                Path(__file__).with_name("list_directory.c"),
                f"-I{SOURCE_DIRECTORY}/include",
                f"-L{BUILD_DIRECTORY}/lib",
                f"-Wl,-rpath,{BUILD_DIRECTORY}/lib",
                "-lfairfs",
                "-pthread",
            ],
            check=True,
        )
        client = Client(cluster.config_path)
        client.make_directory("/checkpoint")
        with ThreadPoolExecutor(32) as pool:
            list(
                pool.map(
                    lambda index: client.open_file(f"/checkpoint/rank-{index}", WRITE | CREATE).close(),
                    range(FILE_COUNT),
                )
            )
        with open(output_path, "a") as output:
            command = cluster.build_command(
                "c0", program, cluster.config_path, "/checkpoint", THREAD_COUNT, LISTINGS_PER_THREAD
            )
            nodes = [
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output) for _ in range(NODE_COUNT)
            ]
        time.sleep(2)
        leader = cluster.processes[cluster.find_leader()]
        start_cpu_time_s = get_cpu_time_s(leader)
        for node in nodes:
            node.stdin.close()
        start_time, expected_count = time.monotonic(), NODE_COUNT * THREAD_COUNT * LISTINGS_PER_THREAD
        report_time = 0
        while (elapsed_s := time.monotonic() - start_time) < TIMEOUT_S:
            completed_count = output_path.read_text().splitlines().count(f"0 {FILE_COUNT}")
            if completed_count == expected_count:
                break
            if elapsed_s > report_time + 10:
                report_time = elapsed_s
                try:
                    outcome = f"size {client.get_attributes('/checkpoint', timeout_ms=4000).size}"
                except LibraryError as error:
                    outcome = error
                print(f"{elapsed_s:.0f} s: {completed_count} listings; a stat by the same job: {outcome}")
                print(
                    "  another job's ls:",
                    cluster.try_run("ls", "/", "--job", "other"),
                    "problems:",
                    cluster.get_status()["problems"],
                )
            time.sleep(0.2)
        print(f"expected {expected_count} listings, got {completed_count} in {elapsed_s:.1f} s")
        print(f"the leader used {get_cpu_time_s(leader) - start_cpu_time_s:.1f} s of CPU time")
        for node in nodes:
            node.kill()
    return int(completed_count != expected_count)


if __name__ == "__main__":
    sys.exit(main())
