"""fsspec's mv into a directory, and `put /dev/stdin` over a file, turn mode 0600 into 0644 under umask 077.

With --control, mv names the new path and put reads a regular file.
"""
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

with SharedCluster() as cluster:
    from fairfs.filesystem import FairfsFileSystem

    os.umask(0o077)
    file_system = FairfsFileSystem()
    file_system.mkdir("/archive")
    for path in ("/moved", "/replaced"):
        file_system.client.open(path, "w", permissions=0o600).close()
    file_system.mv("/moved", "/archive/moved" if IS_CONTROL else "/archive/")
    (cluster.local_directory / "source").write_text("private")
    source = cluster.local_directory / "source" if IS_CONTROL else "/dev/stdin"
    cluster.run("put", source, "/replaced", input="private")
    modes = {path: oct(file_system.info(path)["mode"] & 0o777) for path in ("/archive/moved", "/replaced")}
print(f"expected 0o600 for both, got {modes}")
sys.exit(report_verdict(set(modes.values()) != {"0o600"}))
