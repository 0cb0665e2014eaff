"""Not even root can restore a removed directory's files once a wider one of its name is removed too.

Alice removes the private /scratch/results. It is created again with mode 0755, used and removed. `trash
restore` refuses the first file and advises to rename the directory, but it restores that same directory again
at each attempt. --control gives the second directory the mode of the first.
"""
from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, exit_with_comparison, log_event
from harness.users import ALICE_UID
from trash_support import write_file

DAY_S = 86400

with SharedCluster(server_count=2, disk_size="256MiB", options=["--etcd-members", 1]) as cluster:
    client = cluster.connect_client(timeout_s=60)
    client.make_directory("/scratch")
    client.set_attributes("/scratch", permissions=0o1777)
    for name, mode in [("thesis", 0o700), ("log", 0o700 if IS_CONTROL else 0o755)]:
        client.make_directory("/scratch/results", mode)
        write_file(client, f"/scratch/results/{name}", 100, age_s=2 * DAY_S)
        for path in ("/scratch/results", f"/scratch/results/{name}"):
            client.set_attributes(path, uid=ALICE_UID, gid=ALICE_UID)
        cluster.run("rm", "-r", "/scratch/results", uid=ALICE_UID)
    log_event(cluster.run("trash", "list", "/scratch", uid=ALICE_UID).stdout)
    for attempt, uid in enumerate([ALICE_UID, ALICE_UID, None, None]):
        result = cluster.run("trash", "restore", "/scratch/results/thesis", uid=uid, check=False)
        log_event(f"uid {uid or 0}: exit {result.returncode}: {result.stdout}{result.stderr}")
        if result.returncode == 0:
            break
        client.rename("/scratch/results", f"/scratch/other-{attempt}")
    paths = cluster.run("find", "/scratch").stdout.split()
    exit_with_comparison("/scratch/results/thesis is restored", paths, "/scratch/results/thesis" not in paths)
