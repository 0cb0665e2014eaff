"""`fairfs umount --force` of a path that passes through the mount ends the mount, but does not unmount it.

With --control the path is the plain mount point.
"""
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

outcomes = {}
with LocalCluster() as cluster:
    for index, pattern in enumerate([".", "{}/.", "{}/", "{}/directory/.."]):
        root = cluster.start_mount(f"m{index}")
        (root / "directory").mkdir(exist_ok=True)
        # A directory that is no mount point must not end the mount.
        assert cluster.run("umount", "--force", root / "directory", check=False).returncode == 1
        (root / "file").touch()
        path = root if IS_CONTROL else pattern.format(root)
        result = cluster.run("umount", "--force", path, cwd=root, check=False)
        is_mounted = f" {root} " in Path("/proc/self/mountinfo").read_text()
        print(pattern, result.returncode, result.stderr.strip(), "mounted:", is_mounted)
        outcomes[pattern] = (result.returncode, is_mounted)
expected = dict.fromkeys(outcomes, (0, False))
exit_with_comparison(expected, outcomes, expected != outcomes)
