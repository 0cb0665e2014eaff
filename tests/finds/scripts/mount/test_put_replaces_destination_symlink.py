"""`fairfs put FILE SYMLINK` replaces the symlink, and its target keeps the old data. --control names the
target.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    mount = cluster.start_mount("a")
    (mount / "target").write_text("old")
    (mount / "link").symlink_to("target")
    (cluster.directory / "source").write_text("new")
    cluster.run("put", cluster.directory / "source", "/target" if IS_CONTROL else "/link")
    actual = (mount / "link").is_symlink(), (mount / "target").read_text()
print("(is_symlink, target's data): expected (True, 'new'), got", actual)
exit_with_verdict(actual != (True, "new"))
