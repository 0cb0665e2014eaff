"""After a writer's session has expired, root's chmod 2755 succeeds but stores 0755, with the file not open.

In the control the writer closes the file.
"""
import os
import signal
import sys
import time

from site_support import ALICE_UID, IS_CONTROL, Site, call_as, make_home, report_result


def write_program():
    import fairfs

    file = fairfs.Client().open("/home/program", "w")
    file.write(b"program")
    if IS_CONTROL:
        return file.close()
    os.kill(os.getpid(), signal.SIGKILL)


with Site() as site:
    path = make_home(site.mount(), "home", ALICE_UID) / "program"
    call_as(ALICE_UID, write_program)
    time.sleep(0 if IS_CONTROL else 30)  # A session expires after 20 s.
    path.chmod(0o2755)
    mode = path.stat().st_mode & 0o7777
    print(f"expected: mode 2755, or an error; got: success and mode {mode:04o}")
sys.exit(report_result(mode != 0o2755))
