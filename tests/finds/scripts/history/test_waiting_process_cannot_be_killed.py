"""During a partition, SIGKILL does not end a process that has a dirty mapped page, waits in msync, or appends
behind another process of its node.

With --control the processes wait in pwrite, which can be killed after 3 s.
"""
import subprocess
import sys
import time
from pathlib import Path

from namespace_cluster import Cluster, enter_private_namespaces

PROGRAM_TEXT = """
import mmap, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | (os.O_APPEND if "append" in sys.argv[2] else 0))
os.write(descriptor, bytes(4096))
if sys.argv[2] in ("msync", "dirty page"):
    mapping = mmap.mmap(descriptor, 4096)
    mapping[0] = 1
print("ready", flush=True)
sys.stdin.readline()
if sys.argv[2] == "msync":
    mapping.flush()
elif sys.argv[2] != "dirty page":
    os.write(descriptor, b"x")
time.sleep(200)
"""
KILL_TIMEOUT_S = 30


def main():
    enter_private_namespaces()
    cases = (
        {"pwrite": "own"}
        if "--control" in sys.argv
        else {"first append": "log", "second append": "log", "msync": "synced", "dirty page": "mapped"}
    )
    with Cluster(storage_count=2, client_count=1) as cluster:
        mount_point, processes = cluster.add_mount("c0"), {}
        for case, file_name in cases.items():
            processes[case] = subprocess.Popen(
                [sys.executable, "-c", PROGRAM_TEXT, mount_point / file_name, case],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            )
            processes[case].stdout.readline()
        cluster.cut_links(["c0"], cluster.nodes)
        for process in processes.values():
            process.stdin.write(b"\n")
            time.sleep(0.3)
        killed_processes = {case: process for case, process in processes.items() if case != "first append"}
        for process in killed_processes.values():
            process.kill()
        time.sleep(KILL_TIMEOUT_S)
        surviving_cases = [case for case, process in killed_processes.items() if process.poll() is None]
        for case, process in killed_processes.items():
            state = Path(f"/proc/{process.pid}/wchan").read_text() if case in surviving_cases else None
            print(
                f"{case}: expected an exit within {KILL_TIMEOUT_S} s of SIGKILL, got "
                + (f"a process that waits in {state}" if state else "an exit")
            )
        cluster.restore_links()
        for process in processes.values():
            process.kill()
            process.wait(30)
    return 1 if surviving_cases else 0


if __name__ == "__main__":
    sys.exit(main())
