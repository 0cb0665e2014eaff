"""`put -r --archive latest /copy` overwrites the copy of run-2 once the symlink leads to run-3.

The second command nests /copy/latest inside the copy of run-1, without a marker, and the third overwrites it.
All exit with 0. --control names the directories without the symlink.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

with LocalCluster(server_count=2, disk_size="256MiB", options=["--etcd-members", 1]) as cluster:
    latest, copied_names = cluster.directory / "latest", []
    for name in ("run-1", "run-2", "run-3"):
        (cluster.directory / name).mkdir()
        (cluster.directory / name / "file").write_text(name)
        latest.unlink(missing_ok=True)
        latest.symlink_to(name)
        source = cluster.directory / name if IS_CONTROL else latest
        if cluster.run("put", "-r", "--archive", source, "/copy", check=False).returncode == 0:
            copied_names.append(name)
    paths = [path for path in cluster.run("find", "/copy").stdout.split() if path.endswith("/file")]
    stored_names = sorted(cluster.read_file(path).decode() for path in paths)
    exit_with_comparison(copied_names, f"{stored_names} in {paths}", stored_names != copied_names)
