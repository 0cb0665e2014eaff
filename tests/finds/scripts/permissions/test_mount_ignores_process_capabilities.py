"""The mount denies what Linux grants by a capability of a process whose uid is not 0.

The cases are root of a user namespace (a rootless container) that writes its own read-only file, and a backup
user with CAP_DAC_READ_SEARCH. --control uses a local directory.
"""
import os
import subprocess

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference
from harness.users import ALICE_UID, BOB_UID

CASES = [
    (ALICE_UID, 0o444, ["unshare", "--map-root-user", "tee", "--append"]),
    (BOB_UID, 0o600, ["--inh-caps", "+dac_read_search", "--ambient-caps", "+dac_read_search", "cat"]),
]

with LocalCluster(disk_size="256MiB") as cluster:
    root = cluster.directory if IS_CONTROL else cluster.mount()
    differences = []
    for uid, mode, arguments in CASES:
        path = root / f"file-{uid}"
        path.write_text("data")
        os.chown(path, uid, uid)
        path.chmod(mode)
        command = ["setpriv", f"--reuid={ALICE_UID}", f"--regid={ALICE_UID}", "--clear-groups", *arguments]
        result = subprocess.run([*command, path], input="", capture_output=True, text=True, timeout=60)
        differences.append(report_difference(arguments[-1], (0, ""), (result.returncode, result.stderr)))
    exit_with_verdict(any(differences))
