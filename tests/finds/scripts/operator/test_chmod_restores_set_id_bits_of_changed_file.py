"""`chmod g-w` and `cp -a` of an unaudited file make a user's data set-user-id root for good.

--control runs them after the audit.
"""
import stat
import subprocess
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from restore_support import load_backup

USER_ID = 1234
with ConfiguredCluster() as cluster:
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    cluster.directory.chmod(0o755)
    backup_path = cluster.directory / "backup"
    with cluster.use_mount() as mount:
        script = f"echo root > a && echo root > b && chgrp {USER_ID} a b && chmod 4775 a b"
        subprocess.run(["sh", "-c", script], cwd=mount, check=True, timeout=30)
        cluster.run("metadata", "backup", backup_path)
        subprocess.run(["sh", "-c", "echo user >> a; echo user >> b"], cwd=mount, user=USER_ID, group=USER_ID,
                       check=True, timeout=30)
    load_backup(cluster, backup_path)
    if "--control" in sys.argv:
        cluster.run("metadata", "attach")
        time.sleep(15)
    with cluster.use_mount():
        process = subprocess.Popen(["timeout", "60", "sh", "-c", "chmod g-w a & cp -a b ..; wait"], cwd=mount)
        if "--control" not in sys.argv:
            time.sleep(5)
            cluster.run("metadata", "attach")
        process.wait()
        time.sleep(3)
        script = "tail -qn 1 a ../b; stat -c %a a ../b"
        words = subprocess.check_output(["sh", "-c", script], cwd=mount, text=True, timeout=30).split()
    print(f"expected: modes 755 and 775\ngot: last lines {words[:2]}, modes {words[2:]}")
sys.exit(1 if any(int(mode, 8) & stat.S_ISUID for mode in words[2:]) else 0)
