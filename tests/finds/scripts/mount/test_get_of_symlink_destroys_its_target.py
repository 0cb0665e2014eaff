"""`get -r` of a symlink to a local file replaces that file with a symlink to itself.

The symlink is relative and leaves the mount, as from `ln -sr`. With --alias, it is absolute, and the source
path passes another absolute symlink. With --control, it is absolute, and the path has no other symlink.
"""
import os
import subprocess
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

USES_ALIAS = "--alias" in sys.argv

with LocalCluster() as cluster:
    remote, local = cluster.start_mount("scratch") / "run", cluster.directory / "home" / "run"
    remote.mkdir()
    local.mkdir(parents=True)
    target = local / "input.nc"
    target.write_bytes(b"only copy")
    subprocess.check_call(["ln", "-s" if IS_CONTROL or USES_ALIAS else "-sr", target, remote], timeout=30)
    (remote.parent / "latest").symlink_to("/run")
    print("symlink target:", os.readlink(remote / "input.nc"))
    print("exit status of cp -a:", subprocess.call(["cp", "-a", f"{remote}/.", local], timeout=30))
    result = cluster.run("get", "-r", "/latest/." if USES_ALIAS else "/run/.", local, check=False)
    print(f"expected exit status 1 and an intact file; got {result.returncode} {result.stderr.strip()}")
    is_lost = target.is_symlink()
    print("the local file is", f"a symlink to {os.readlink(target)}" if is_lost else "intact")
exit_with_verdict(is_lost)
