"""A user evades a group's denial (mode 0604, or an ACL entry without permissions) by not sending that group.

The daemons get a private user database through nss_wrapper (Debian's libnss-wrapper), in which alice belongs
to the group. Her program uses the documented wire format with her own MUNGE identity. With --control, it
sends the group.
"""
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, call_as
from wire_client import Session

DENIED_GID = 61500
SECRET = b"exam of bob"


def read_with_groups(cluster, groups):
    session = Session(cluster.directory, groups)
    try:
        file = session.open_file(b"/exam")
    except AssertionError as error:
        return str(error)
    return session.read_first_bytes(file, len(SECRET))


def main():
    with tempfile.TemporaryDirectory() as database_directory:
        os.chmod(database_directory, 0o755)
        passwd_path, group_path = Path(database_directory, "passwd"), Path(database_directory, "group")
        passwd_path.write_text(f"root:x:0:0::/:/bin/sh\nalice:x:{ALICE_UID}:{ALICE_UID}::/:/bin/sh\n")
        group_path.write_text(f"root:x:0:\nalice:x:{ALICE_UID}:\nstudents:x:{DENIED_GID}:alice\n")
        os.environ.update(
            LD_PRELOAD="libnss_wrapper.so",
            NSS_WRAPPER_PASSWD=str(passwd_path),
            NSS_WRAPPER_GROUP=str(group_path),
        )
        with SharedCluster() as cluster:
            path = cluster.mount() / "exam"
            path.write_bytes(SECRET)
            os.chown(path, BOB_UID, BOB_UID)
            assert call_as(ALICE_UID, read_with_groups, cluster, [], groups=[DENIED_GID]) == SECRET
            subprocess.run(["setfacl", "-m", f"g:{DENIED_GID}:---", path], check=True, timeout=60)
            print("through the mount:", call_as(ALICE_UID, path.read_bytes, groups=[DENIED_GID]))
            data = call_as(
                ALICE_UID, read_with_groups, cluster, [DENIED_GID] if IS_CONTROL else [], groups=[DENIED_GID]
            )
            print(f"expected: a refusal\ngot:      {data!r}")
            return report_verdict(data == SECRET)


sys.exit(main())
