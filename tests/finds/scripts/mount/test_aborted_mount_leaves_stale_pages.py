"""If both processes of a mount are killed at once, its pages stay in the kernel (WRONG605).

A mapping and sendfile then return old data after another node's acknowledged write.
--force runs `fairfs umount --force` instead, and --system-force `umount -f` with the installed helper.
--control kills only the agent.
"""
import mmap
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.build import BUILD_DIRECTORY, SOURCE_DIRECTORY
from harness.local_cluster import LocalCluster
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison


def try_read(call) -> object:
    """Run `call` with a pipe's descriptor, and return what it has written, or its error."""
    read_end, write_end = os.pipe()
    try:
        return os.read(read_end, 100) if call(write_end) else b""
    except OSError as error:
        return error.strerror


enter_private_namespaces()
with LocalCluster() as cluster:
    first, second = cluster.start_mount("a"), cluster.start_mount("b")
    (second / "file").write_bytes(b"old")
    descriptor = os.open(first / "file", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 3, prot=mmap.PROT_READ)
    assert mapping[:] == b"old"
    main_pid = cluster.get_pid("a")
    agent_pid = int(Path(f"/proc/{main_pid}/task/{main_pid}/children").read_text().split()[0])
    if IS_CONTROL:
        os.kill(agent_pid, signal.SIGKILL)
    elif "--force" in sys.argv:
        cluster.run("umount", "--force", first)
    elif "--system-force" in sys.argv:
        for target, layer in (("/sbin", SOURCE_DIRECTORY / "packaging"), ("/bin", BUILD_DIRECTORY / "bin")):
            option = f"lowerdir={layer}:{target}"
            subprocess.run(["mount", "-t", "overlay", "overlay", "-o", option, target], check=True)
        subprocess.run(["umount", "-f", first], check=True, timeout=60)
    else:
        # The stop makes the two kills simultaneous, as those of a cgroup are.
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            os.kill(agent_pid, signal_number)
            os.kill(main_pid, signal_number)
    time.sleep(3)
    with open(second / "file", "r+b", 0) as file:
        file.write(b"new")
    time.sleep(3)
    results = {
        "mapping": try_read(lambda output: os.write(output, mapping)),  # EFAULT stands for SIGBUS.
        "sendfile": try_read(lambda output: os.sendfile(output, descriptor, 0, 3)),
    }
exit_with_comparison("new data or an error", results, b"old" in results.values())
