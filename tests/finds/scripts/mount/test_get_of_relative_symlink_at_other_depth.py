"""`get -r` replaces a file with a dangling copy of a relative symlink to it, if the two depths differ.

With --control, the source and the destination have the same depth, as in LOSS90.
"""
import os
import subprocess

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    remote = cluster.start_mount("scratch") / "run"
    local = cluster.directory / ("home/run" if IS_CONTROL else "home/alice/run")
    remote.mkdir()
    local.mkdir(parents=True)
    target = local / "input.nc"
    target.write_bytes(b"only copy")
    subprocess.check_call(["ln", "-sr", target, remote], timeout=30)
    print("exit status of cp -a:", subprocess.call(["cp", "-a", f"{remote}/.", local], timeout=30))
    assert not target.is_symlink()
    result = cluster.run("get", "-r", "/run/.", local, check=False)
    print(f"expected exit status 1 and an intact file; got {result.returncode} {result.stderr.strip()}")
    is_lost = target.is_symlink()
    print("the local file is", f"a symlink to {os.readlink(target)}" if is_lost else "intact")
exit_with_verdict(is_lost)
