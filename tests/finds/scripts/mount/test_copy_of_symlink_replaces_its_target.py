"""`put -r` and `get -r` replace a file with a symlink to that file. `cp -a` refuses the same copy.

With --control, the symlink has another name than its target.
"""
import subprocess

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

LINK_NAME = "link.nc" if IS_CONTROL else "input.nc"


def check_copy(label, source, destination, copy):
    """Returns whether `copy` loses the target of the symlink in `source`, or has a wrong exit status."""
    source.mkdir()
    destination.mkdir()
    (destination / "input.nc").write_text("only copy")
    (source / LINK_NAME).symlink_to(destination / "input.nc")
    (source / "output.nc").write_text("result")
    status = copy(source, destination).returncode
    try:
        found = (destination / "input.nc").read_text()
    except OSError as error:
        found = error.strerror
    print(f"{label}: exit status {status}; input.nc: expected 'only copy', got {found!r}")
    return found != "only copy" or status != (0 if IS_CONTROL else 1)


with LocalCluster() as cluster:
    mount, local = cluster.start_mount("mount"), cluster.directory
    assert not check_copy("cp -a", local / "job0", mount / "run0",
                          lambda source, target: subprocess.run(["cp", "-a", f"{source}/.", target]))
    losses = [
        check_copy("put -r", local / "job1", mount / "run1",
                   lambda source, _: cluster.run("put", "-r", f"{source}/.", "/run1", check=False)),
        check_copy("get -r", mount / "job2", local / "run2",
                   lambda _, target: cluster.run("get", "-r", "/job2/.", target, check=False)),
    ]
exit_with_verdict(any(losses))
