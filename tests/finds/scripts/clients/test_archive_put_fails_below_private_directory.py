"""`put -r --archive RELATIVE_PATH` fails if the user cannot search an ancestor of the working directory.

That is the state after `sudo -u USER` or `su` in a private home. --control makes the ancestor searchable.
"""
from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, exit_with_comparison
from harness.users import ALICE_UID

with SharedCluster(server_count=2, disk_size="256MiB", options=["--etcd-members", 1]) as cluster:
    home = cluster.directory / "home"
    (home / "work/output").mkdir(parents=True)
    (home / "work/output/file").write_text("data")
    home.chmod(0o755 if IS_CONTROL else 0o700)
    client = cluster.connect_client(timeout_s=60)
    client.make_directory("/scratch")
    client.set_attributes("/scratch", permissions=0o777)
    options = {"uid": ALICE_UID, "cwd": home / "work", "check": False}
    result = cluster.run("put", "-r", "--archive", "output", "/scratch/copy", **options)
    exit_with_comparison("exit 0", f"exit {result.returncode}: {result.stderr}", result.returncode)
