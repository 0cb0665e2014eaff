"""`remount` stalls the mount for 10 s and fails if another node changes the mode of an open file.

--control sets the same mode each time.
"""
import os
import threading
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

THREAD_COUNT = 8
REMOUNT_COUNT = 40


def change_modes(local_path, remote_path):
    with open(local_path, "w") as file:
        while not is_stopping.is_set():
            for mode in (0o644, 0o644 if IS_CONTROL else 0o664):
                os.chmod(remote_path, mode)
                os.fstat(file.fileno())


is_stopping = threading.Event()
with LocalCluster() as cluster:
    mounts = [cluster.start_mount(name) for name in ("m0", "m1")]
    threads = [
        threading.Thread(target=change_modes, args=[mount / f"f{index}" for mount in mounts], daemon=True)
        for index in range(THREAD_COUNT)
    ]
    for thread in threads:
        thread.start()
    for number in range(1, REMOUNT_COUNT + 1):
        time.sleep(0.5)
        start_time = time.monotonic()
        result = cluster.run("remount", mounts[0], check=False)
        if result.returncode != 0:
            break
    print(f"remount {number}: expected status 0, got {result.returncode} "
          f"after {time.monotonic() - start_time:.1f} s {result.stderr}")
    is_stopping.set()
    for thread in threads:
        thread.join(30)
exit_with_verdict(result.returncode != 0)
