"""`fairfs put -r` drops the set-group-id bit of a directory. With --control, the directory has the sticky
bit.
"""
import stat
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

import fairfs

MODE = 0o1775 if IS_CONTROL else 0o2775

with LocalCluster(disk_size="512MiB") as cluster:
    source = cluster.directory / "project"
    source.mkdir()
    source.chmod(MODE)
    cluster.run("put", "-r", source, "/project")
    actual_mode = stat.S_IMODE(fairfs.Client().stat("/project").mode)
sys.exit(report_difference("mode of /project", oct(MODE), oct(actual_mode)))
