"""`put --archive` takes another local file system at the same mount point for a rerun (LOSS612).

Two disks are mounted at one path in turn, as removable drives are. --control leaves out `--archive`.
"""
import subprocess

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, log_event, report_difference

OPTIONS = ["-r"] if IS_CONTROL else ["-r", "--archive"]
CONTENTS = {"first": b"temperatures of run 1\n", "second": b"other temperatures, of run 2\n"}
MOUNT_SCRIPT = 'mount -o loop "$1" drive && shift && exec "$@"'

with LocalCluster(disk_size="256MiB") as cluster:
    drive = cluster.directory / "drive"
    drive.mkdir()
    for name, data in CONTENTS.items():
        tree, image = cluster.directory / name, cluster.directory / f"{name}.img"
        (tree / "output").mkdir(parents=True)
        (tree / "output/field.nc").write_bytes(data)
        subprocess.run(["mkfs.ext4", "-q", "-d", tree, image, "8M"], check=True)
        command = ["unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, "sh", image, cluster.program]
        command += ["put", *OPTIONS, drive / "output", "/saved"]
        exit_status = subprocess.call(command, cwd=cluster.directory, env=cluster.environment, timeout=60)
        log_event(f"put from the {name} disk: exit status {exit_status}")
    actual = cluster.read_file("/saved/field.nc")
    exit_with_verdict(report_difference("/saved/field.nc", CONTENTS["first"], actual))
