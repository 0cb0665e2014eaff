"""A process that connects while the servers' user database is unavailable lacks its groups for good.

The daemons use nss_wrapper, which gives ENOENT for a missing user, as an NSS module does without its service.
The user's entry appears 2 s after the connection. With --control, it is there from the start.
"""
import os
import sys
import tempfile
import threading
from pathlib import Path

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as

GID = 61500
ROOT_ENTRY = "root:x:0:0::/:/bin/sh\n"


def list_group_directory():
    import fairfs

    return list(fairfs.Client(timeout_s=60).list_directory("/group"))


def main():
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        passwd_path, group_path = Path(directory, "passwd"), Path(directory, "group")
        passwd_path.write_text(ROOT_ENTRY)
        group_path.write_text(f"root:x:0:\nocean:x:{GID}:alice\n")
        os.environ.update(
            LD_PRELOAD="libnss_wrapper.so",
            NSS_WRAPPER_PASSWD=str(passwd_path),
            NSS_WRAPPER_GROUP=str(group_path),
        )
        with SharedCluster() as cluster:
            path = cluster.mount() / "group"
            path.mkdir(0o770)
            (path / "file").touch()
            os.chown(path, 0, GID)
            entries = f"{ROOT_ENTRY}alice:x:{ALICE_UID}:{ALICE_UID}::/:/bin/sh\n"
            timer = threading.Timer(0 if IS_CONTROL else 2, passwd_path.write_text, [entries])
            timer.start()
            if IS_CONTROL:
                timer.join()
            names = call_as(ALICE_UID, list_group_directory, groups=[GID])
            timer.join()
            print(f"expected: ['file']\ngot:      {names}")
            return report_verdict(names != ["file"])


sys.exit(main())
