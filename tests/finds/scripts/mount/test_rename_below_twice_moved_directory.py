"""A rename in a directory gives ESTALE if another node has moved the directory twice, with a stat between.

Nothing runs concurrently. --control omits the stat.
"""
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

failure_count = 0
with LocalCluster() as cluster:
    mounts = [cluster.start_mount(name) for name in "ab"]
    for index, probed_path in enumerate(("running/job", "running/job/stop", "running/job/output") * 2):
        root_a, root_b = (mount / str(index) for mount in mounts)
        for path in ("queued/job/output", "running", "done"):
            (root_b / path).mkdir(parents=True)
        (root_b / "queued/job/result.tmp").touch()
        os.rename(root_a / "queued/job", root_a / "running/job")
        if not IS_CONTROL:
            os.path.exists(root_b / probed_path)
        time.sleep(0.5)
        os.rename(root_a / "running/job", root_a / "done/job")
        outcomes = []
        while len(outcomes) < 3 and "ok" not in outcomes:
            time.sleep(0.5)
            try:
                os.rename(root_b / "done/job/result.tmp", root_b / "done/job/result")
                outcomes.append("ok")
            except OSError as error:
                outcomes.append(error.strerror)
        print(f"probed_path={probed_path}: expected ['ok'], got {outcomes}")
        failure_count += outcomes != ["ok"]
exit_with_verdict(failure_count != 0)
