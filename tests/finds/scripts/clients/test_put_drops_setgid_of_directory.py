"""`fairfs put -r` drops the set-group-id bit of a directory. With --control, the directory has the sticky
bit.
"""
import stat
import sys

from cluster_support import IS_CONTROL, report_result, start_cluster

import fairfs

MODE = 0o1775 if IS_CONTROL else 0o2775

with start_cluster() as cluster:
    source = cluster.directory / "project"
    source.mkdir()
    source.chmod(MODE)
    cluster.run_command("put", "-r", source, "/project")
    actual_mode = stat.S_IMODE(fairfs.Client().stat("/project").mode)
sys.exit(report_result("mode of /project", oct(MODE), oct(actual_mode)))
