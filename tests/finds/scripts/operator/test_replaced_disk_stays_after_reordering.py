"""A replaced disk never leaves `df`, and the cluster stays degraded, if an older disk now has its index in
`disks`.

With --control, the blank disk takes the index of the failed one.
"""
import sys

from cluster_support import create_cluster

with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([64, 64])
    cluster.bootstrap()
    contents = cluster.put_files("files", 20, 100_000)
    intact_path, failed_path = cluster.servers[0]["disks"]
    if cluster.find_disk(intact_path)["id"] > cluster.find_disk(failed_path)["id"]:
        intact_path, failed_path = failed_path, intact_path  # The two shards register in any order.
    failed_index = cluster.servers[0]["disks"].index(failed_path)
    cluster.stop("storage", 0)
    failed_path.unlink()
    blank_path = cluster.add_disk(0, 64)
    disks = [intact_path]
    disks.insert(failed_index if "--control" in sys.argv else 1 - failed_index, blank_path)
    cluster.servers[0]["disks"] = disks
    cluster.write_config()
    cluster.start("storage", 0)
    result = cluster.run("status", "--wait", 60, check=False)
    print(
        "expected a healthy cluster of 6 disks, got exit code"
        f" {result.returncode}:\n{result.stdout}{cluster.run('df').stdout}"
    )
    print(f"wrong files: {cluster.compare_files(contents)}")
sys.exit(1 if result.returncode else 0)
