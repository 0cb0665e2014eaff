"""The audit after a restore undoes a `touch -d` that has succeeded. --control reads the file first."""
import subprocess
import sys

from cluster_support import create_cluster
from restore_support import mount_cluster, restore_backup


def run_shell(script, path):
    return subprocess.check_output(["sh", "-ec", script, path], text=True, timeout=30).strip()


with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([512])
    cluster.bootstrap()
    cluster.put_files("earlier", 10000, 10)  # The background audit reaches these first.
    with mount_cluster(cluster) as mount:
        path = mount / "file"
        run_shell('echo first > "$0"', path)
        cluster.run("metadata", "backup", cluster.directory / "backup")
        run_shell('echo second >> "$0"', path)
    restore_backup(cluster, cluster.directory / "backup")
    with mount_cluster(cluster):
        if "--control" in sys.argv:
            run_shell('cat "$0"', path)
        times = run_shell('touch -c -d @1000 "$0"; stat -c %Y "$0"; cat "$0" > /dev/null; stat -c %Y "$0"',
                          path).split()
    print(f"expected: modification time 1000 before and after a read\ngot: {times}")
sys.exit(0 if times == ["1000", "1000"] else 1)
