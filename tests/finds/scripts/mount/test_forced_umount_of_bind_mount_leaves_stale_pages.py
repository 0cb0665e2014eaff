"""After `fairfs umount --force` of a subdirectory's bind mount, a mapping returns old data.

With --control the bind mount is of the root.
"""
import signal
import subprocess
import sys
import time
from subprocess import PIPE

from harness.local_cluster import LocalCluster
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison

SOURCE = """import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(mapping[:3].decode(), flush=True)
sys.stdin.read()
print(mapping[:3].decode())"""
enter_private_namespaces()
with LocalCluster() as cluster:
    first, second = cluster.start_mount("a"), cluster.start_mount("b")
    (second / "project").mkdir()
    (second / "project/f").write_bytes(b"old")
    target = cluster.directory / "bind"
    target.mkdir()
    subprocess.run(["mount", "--bind", first if IS_CONTROL else first / "project", target], check=True)
    reader = subprocess.Popen([sys.executable, "-c", SOURCE, first / "project/f"], stdin=PIPE, stdout=PIPE)
    assert reader.stdout.readline() == b"old\n"
    cluster.run("umount", "--force", target)
    with open(second / "project/f", "r+b", 0) as file:
        file.write(b"new")
    time.sleep(5)
    output = reader.communicate(timeout=30)[0].strip() or f"status {reader.returncode}"
exit_with_comparison("new data or SIGBUS", output, output not in (b"new", f"status {-signal.SIGBUS}"))
