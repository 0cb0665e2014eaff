"""fsspec's mv into a directory, and `put /dev/stdin` over a file, turn mode 0600 into 0644 under umask 077.

With --control, mv names the new path and put reads a regular file.
"""
import os
import sys

import user_mount_support  # noqa: F401 (exit status 2 for harness errors)
from site_support import IS_CONTROL, Site, report_result

with Site() as site:
    from fairfs.filesystem import FairfsFileSystem

    os.umask(0o077)
    file_system = FairfsFileSystem()
    file_system.mkdir("/archive")
    for path in ("/moved", "/replaced"):
        file_system.client.open(path, "w", permissions=0o600).close()
    file_system.mv("/moved", "/archive/moved" if IS_CONTROL else "/archive/")
    (site.local_directory / "source").write_text("private")
    source = site.local_directory / "source" if IS_CONTROL else "/dev/stdin"
    site.run("put", source, "/replaced", input="private")
    modes = {path: oct(file_system.info(path)["mode"] & 0o777) for path in ("/archive/moved", "/replaced")}
print(f"expected 0o600 for both, got {modes}")
sys.exit(report_result(set(modes.values()) != {"0o600"}))
