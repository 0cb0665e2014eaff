"""After a pause of 25 s, a handle whose file has no write permission can no longer write, append or truncate.

An ordinary user creates a file with mode 0444 and writes through the creating handle, as git, tar and `cp -p`
do. Must run as root, to change the writer's uid. With --control, the mode is 0644.
"""
import os
import shutil
import signal
import sys
import time

from cluster_support import IS_CONTROL, report_result, start_cluster

import fairfs
from fairfs._library import load_library

USER_ID = 65534
CHUNK = bytes(1 << 19)


def run_writer(config_path):
    """Write before and after a pause, and return the results of the later calls."""
    load_library()
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    file = fairfs.Client(config_path).open("/work/object", "w", permissions=0o644 if IS_CONTROL else 0o444)
    file.write_at(0, CHUNK)
    os.kill(os.getpid(), signal.SIGSTOP)
    calls = {
        "write": lambda: file.write_at(1 << 30, CHUNK),
        "append": lambda: file.append(CHUNK),
        "truncate": lambda: file.truncate(10),
    }
    errors = {}
    for name, call in calls.items():
        try:
            call()
        except OSError as error:
            errors[name] = str(error)
    return errors


with start_cluster() as cluster:
    cluster.directory.chmod(0o755)
    user_directory = cluster.directory / "user"
    user_directory.mkdir()
    for name in ("cluster.toml", "cluster.key"):
        shutil.chown(shutil.copy(cluster.cluster_directory / name, user_directory), USER_ID)
    fairfs.Client().make_directory("/work", 0o777)
    process_id = os.fork()
    if process_id == 0:
        exit_status = 2
        try:
            exit_status = report_result(
                "errors after the pause", {}, run_writer(user_directory / "cluster.toml")
            )
        except BaseException as error:
            print(f"the writer failed: {error!r}", flush=True)
        os._exit(exit_status)
    wait_status = os.waitpid(process_id, os.WUNTRACED)[1]
    if os.WIFSTOPPED(wait_status):
        time.sleep(25)
        os.kill(process_id, signal.SIGCONT)
        wait_status = os.waitpid(process_id, 0)[1]
sys.exit(os.waitstatus_to_exitcode(wait_status))
