"""A process that reuses a pid within 5 to 10 s is given the job of the pid's previous holder, and is refused.

clone3 chooses the pid, which a node with pid_max 32768 reuses as soon at about 4,000 forks a second.
With --control, bob's process gets a new pid.
"""
import ctypes
import errno
import os
import struct
import subprocess
import sys

from site_support import ALICE_UID, BOB_UID, IS_CONTROL, Site, report_result, switch_user

SYS_CLONE3, SIGCHLD = 435, 17


def fork_with_pid(pid):
    pid_array = ctypes.c_int(pid)
    arguments = struct.pack("11Q", 0, 0, 0, 0, SIGCHLD, 0, 0, 0, ctypes.addressof(pid_array), 1, 0)
    child_pid = ctypes.PyDLL(None).syscall(SYS_CLONE3, arguments, ctypes.c_size_t(len(arguments)))
    assert child_pid >= 0, f"pid {pid} is in use"
    return child_pid


def main():
    with Site() as site:
        mount_point = site.mount()
        site.run("job", "set", "ocean", "--owner", ALICE_UID)
        alice_process = subprocess.Popen(
            ["touch", mount_point / "alice"],
            user=ALICE_UID,
            group=ALICE_UID,
            cwd="/",
            env={"PATH": os.defpath, "FAIRFS_JOB": "ocean"},
        )
        assert alice_process.wait() == 0
        pid = os.fork() if IS_CONTROL else fork_with_pid(alice_process.pid)
        if pid == 0:
            try:
                switch_user(BOB_UID)
                os.mkdir(mount_point / "bob")
                os._exit(0)
            except OSError as error:
                os._exit(error.errno)
        error_number = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        print(f"expected: bob's mkdir succeeds\ngot:      {errno.errorcode.get(error_number, 'success')}")
        return report_result(error_number != 0)


sys.exit(main())
