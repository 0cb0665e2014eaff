"""fsspec's `rm("*[?]*")` removes the names with a dot, not those with a `?`. --control uses `[%]`."""
import importlib
import sys

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster

import_fairfs()
CHARACTER = "%" if "--control" in sys.argv else "?"
with ConfiguredCluster() as cluster:
    for _ in range(2):
        cluster.add_server([128])
    cluster.bootstrap()
    filesystem = importlib.import_module("fairfs.filesystem").FairfsFileSystem(str(cluster.config_path))
    expected_paths = ["/data/ocean.nc", "/data/wind.nc"]
    filesystem.pipe({path: b"data" for path in [*expected_paths, f"/data/download{CHARACTER}page=2"]})
    filesystem.rm(f"/data/*[{CHARACTER}]*")
    paths = sorted(filesystem.ls("/data"))
    filesystem.client.close()
    print(f"expected: {expected_paths} remain\ngot: {paths}")
sys.exit(0 if paths == expected_paths else 1)
