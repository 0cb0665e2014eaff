"""After `**`, a `?` in fsspec's `rm` matches `/`, so other files are removed.

With --control, the pattern has `[!x]` in place of `?`.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    cluster.connect_client()
    from fairfs.filesystem import FairfsFileSystem
    filesystem = FairfsFileSystem(cluster.environment["FAIRFS_CONFIG"])
    filesystem.pipe({f"/data/ocean/{name}": b"x" for name in ["run_1.nc", "run-2.nc", "run/final.nc"]})
    pattern = "/data/**/run[!x]*.nc" if IS_CONTROL else "/data/**/run?*.nc"
    match_count = len(filesystem.glob(pattern))
    filesystem.rm(pattern)
    expected, found = ["/data/ocean/run/final.nc"], filesystem.find("/data")
    print(f"expected {expected} to remain, got {found}; expected 2 matches, got {match_count}")
exit_with_verdict(found != expected or match_count != 2)
