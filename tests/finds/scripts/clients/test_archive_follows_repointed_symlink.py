"""`put -r --archive latest/out /copy` overwrites the first copy once `latest` leads to another directory.

`get` does the same. --control names the two directories without the symlink.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

with LocalCluster(server_count=2, disk_size="256MiB", options=["--etcd-members", 1]) as cluster:
    local, copy = cluster.directory / "local", cluster.directory / "copy"
    for name in ("first", "second"):
        (local / name / "out").mkdir(parents=True)
        (local / name / "out/file").write_text(name)
        (local / "latest").unlink(missing_ok=True)
        (local / "latest").symlink_to(f"../local/{name}")
        cluster.run("put", "-r", "--archive", f"{local}/.", "/local")
        source = f"{name if IS_CONTROL else 'latest'}/out"
        must_succeed = name == "first"
        cluster.run("put", "-r", "--archive", local / source, "/copy", check=must_succeed)
        cluster.run("get", "-r", "--archive", f"/local/{source}", copy, check=must_succeed)
    contents = [cluster.read_file("/copy/file"), (copy / "file").read_bytes()]
    exit_with_comparison("both copies keep b'first'", contents, contents != [b"first", b"first"])
