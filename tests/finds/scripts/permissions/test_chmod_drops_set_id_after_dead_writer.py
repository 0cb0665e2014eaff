"""After a writer's session has expired, root's chmod 2755 succeeds but stores 0755, with the file not open.

In the control the writer closes the file.
"""
import os
import signal
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as, make_home


def write_program():
    import fairfs

    file = fairfs.Client().open("/home/program", "w")
    file.write(b"program")
    if IS_CONTROL:
        return file.close()
    os.kill(os.getpid(), signal.SIGKILL)


with SharedCluster() as cluster:
    path = make_home(cluster.mount(), "home", ALICE_UID) / "program"
    call_as(ALICE_UID, write_program)
    time.sleep(0 if IS_CONTROL else 30)  # A session expires after 20 s.
    path.chmod(0o2755)
    mode = path.stat().st_mode & 0o7777
    print(f"expected: mode 2755, or an error; got: success and mode {mode:04o}")
sys.exit(report_verdict(mode != 0o2755))
