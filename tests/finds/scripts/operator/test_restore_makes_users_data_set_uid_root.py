"""A restore returns a set-user-id bit to a file that a user has written since. --control backs up later."""
import stat
import subprocess
import sys

from cluster_support import create_cluster
from restore_support import mount_cluster, restore_backup

USER_ID = 1234
with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    cluster.directory.chmod(0o755)
    backup_path = cluster.directory / "backup"
    with mount_cluster(cluster) as mount:
        path = mount / "program"
        script = f'echo root > "$0" && chgrp {USER_ID} "$0" && chmod 4775 "$0"'
        subprocess.run(["sh", "-c", script, path], check=True, timeout=30)
        cluster.run("metadata", "backup", backup_path)
        subprocess.run(["sh", "-c", 'echo user > "$0"', path], user=USER_ID, group=USER_ID, check=True,
                       timeout=30)
        if "--control" in sys.argv:
            cluster.run("metadata", "backup", backup_path)
    restore_backup(cluster, backup_path)
    with mount_cluster(cluster):
        output = subprocess.check_output(["sh", "-c", 'cat "$0"; stat -c "%u %a" "$0"', path], timeout=30)
    contents, owner, mode = output.decode().split()
    print(f"expected: no set-user-id bit with the user's data\ngot: {contents=} {owner=} {mode=}")
sys.exit(1 if contents == "user" and int(mode, 8) & stat.S_ISUID else 0)
