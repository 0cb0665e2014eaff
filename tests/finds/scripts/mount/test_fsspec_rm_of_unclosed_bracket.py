"""fsspec's `rm` of a pattern with an unclosed `[` removes other files than those that it matches.

With --control, the bracket is escaped as `[[]`.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    cluster.connect_client()
    from fairfs.filesystem import FairfsFileSystem
    filesystem = FairfsFileSystem(cluster.environment["FAIRFS_CONFIG"])
    filesystem.pipe({f"/data/{name}/chunk": b"x" for name in ["run", "run[1]", "run[2]"]})
    filesystem.rm("/data/run[[]*" if IS_CONTROL else "/data/run[*", recursive=True)
    expected, found = ["/data/run/chunk"], filesystem.find("/data")
    print(f"expected {expected} to remain, got {found}")
exit_with_verdict(found != expected)
