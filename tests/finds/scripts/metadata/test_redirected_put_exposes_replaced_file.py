"""`fairfs put /dev/stdin /private < FILE` makes a file of mode 0600 readable by all.

--control uses a pipe.
"""
import stat

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison
from trash_support import write_file

with LocalCluster(server_count=2, disk_size="256MiB", options=["--etcd-members", 1]) as cluster:
    client = cluster.connect_client(timeout_s=60)
    write_file(client, "/private", 100)
    client.set_attributes("/private", permissions=0o600)
    source = cluster.directory / "source"
    source.write_text("secret")
    source.chmod(0o644)
    with source.open() as file:
        options = {"input": "secret"} if IS_CONTROL else {"stdin": file}
        cluster.run("put", "/dev/stdin", "/private", **options)
    mode = stat.S_IMODE(client.stat("/private").mode)
    exit_with_comparison("mode 600", f"mode {mode:o}", mode != 0o600)
