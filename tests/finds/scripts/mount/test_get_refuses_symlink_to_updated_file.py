"""`get -r` refuses a symlink whose local target is about to be replaced by the same copy.

The local tree has the file `latest` and the symlink `step`; the remote tree has the roles swapped.
With --hard-link, the local names are hard links. With --control, they are separate files.
"""
import os
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

with LocalCluster() as cluster:
    client, local = cluster.connect_client(), cluster.directory / "local"
    client.make_directory("/run")
    local.mkdir()
    for index in range(5):
        with client.open(f"/run/step{index}", "w") as file:
            file.write(b"x" * 20 * MIB)
        client.make_symlink(f"step{index}", f"/run/latest{index}")
        latest, step = local / f"latest{index}", local / f"step{index}"
        latest.write_bytes(b"old")
        if IS_CONTROL:
            step.write_bytes(b"old")
        elif "--hard-link" in sys.argv:
            os.link(latest, step)
        else:
            step.symlink_to(latest.name)
    result = cluster.run("get", "-r", "/run/.", local, check=False)
    print(f"expected exit status 0, as from cp -a; got {result.returncode} {result.stderr}")
exit_with_verdict(result.returncode != 0)
