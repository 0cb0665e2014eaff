"""A container keeps a bind mount of a subdirectory after the host's plain umount. Another node renames that
directory.

The agent then recurses, and the other node's writes take seconds. --control leaves out the rename.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

CONTAINER_SCRIPT = (
    'mount --bind "$0/run" "$1"; umount "$0"; cd "$1"; echo; read line; exec 3<f; echo; read line; '
    'for index in 1 2 3 4 5 6; do ls >/dev/null; done; echo; read line'
)
with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    mount_process = cluster.mount_processes[mount_a]
    agent_pid = int(
        Path(f"/proc/{mount_process.pid}/task/{mount_process.pid}/children").read_text().split()[0]
    )
    (mount_b / "run").mkdir()
    (mount_b / "run/f").write_bytes(b"a" * 1000)
    (cluster.directory / "bind").mkdir()
    command = [
        "unshare",
        "--mount",
        "--propagation=private",
        "sh",
        "-c",
        CONTAINER_SCRIPT,
        mount_a,
        cluster.directory / "bind",
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as container:

        def run_next_step():
            time.sleep(1)
            container.stdin.write(b"\n")
            container.stdout.readline()

        container.stdout.readline()
        subprocess.run(["umount", mount_a], check=True)
        run_next_step()
        name = "run" if IS_CONTROL else "renamed"
        os.rename(mount_b / "run", mount_b / name)
        run_next_step()
        durations = []
        with open(mount_b / name / "f", "ab", 0) as writer:
            for _ in range(3):
                start_time = time.monotonic()
                writer.write(b"b" * 1000)
                durations.append(round(time.monotonic() - start_time, 2))
        thread_count = len(os.listdir(f"/proc/{agent_pid}/task"))
    time.sleep(10)
    print(
        f"write durations on b: expected under 1 s, got {durations}; agent threads: {thread_count};",
        f"the mount runs 10 s after the container's exit: {mount_process.poll() is None}",
    )
    if mount_process.poll() is None:
        print("agent threads:", len(os.listdir(f"/proc/{agent_pid}/task")))
        os.kill(agent_pid, signal.SIGKILL)
        mount_process.kill()
exit_with_verdict(max(durations) > 1 or thread_count > 100)
