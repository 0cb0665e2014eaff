"""fsspec's `mv` of a pattern creates a private source directory anew with mode 0755 (compare SEC8).

With --control the pattern matches the directories instead of their files.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    client = cluster.connect_client()
    from fairfs.filesystem import FairfsFileSystem
    filesystem = FairfsFileSystem(cluster.environment["FAIRFS_CONFIG"])
    filesystem.pipe({"/runs/private/a.nc": b"a", "/runs/public/b.nc": b"b"})
    client.set_attributes("/runs/private", permissions=0o700)
    filesystem.mv("/runs/*" if IS_CONTROL else "/runs/*/*.nc", "/archive/")
    mode = client.stat("/archive/private").mode & 0o777
    print(f"/archive/private: expected mode 700, got {mode:o}")
exit_with_verdict(mode != 0o700)
