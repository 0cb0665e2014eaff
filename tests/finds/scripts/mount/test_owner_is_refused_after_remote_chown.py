"""After another node's chown, the new owner's fchmod and futimens give EPERM until something stats the file.

--control runs the chown on the same node.
"""
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

USER_ID = 60001

with LocalCluster() as cluster:
    paths = [cluster.start_mount(name) / "data" for name in ("m0", "m1")]
    errors = []
    with open(paths[0], "w") as file:
        os.chown(paths[0 if IS_CONTROL else 1], USER_ID, -1)
        time.sleep(10)
        os.seteuid(USER_ID)
        for function, argument in ((os.fchmod, 0o600), (os.utime, (1, 1))):
            try:
                function(file.fileno(), argument)
            except OSError as error:
                errors.append(f"{function.__name__}: {error.strerror}")
        os.seteuid(0)
print(f"10 s after the chown: expected no errors, got {errors}")
exit_with_verdict(bool(errors))
