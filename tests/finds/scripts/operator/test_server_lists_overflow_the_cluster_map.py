"""Each `--servers` list adds groups that are never freed, until the cluster map exceeds a message's 16 MiB.

Then no client can start and no storage server can restart, although the files have been deleted. Each group
stores its list, so long lists reach the limit on a small cluster. --control uses one list throughout.
"""
import subprocess
import sys
import time

from cluster_support import MIB, create_cluster, import_fairfs

fairfs = import_fairfs()
SERVER_COUNT = 6
LIST_LENGTH = 1000
MAX_LIST_COUNT = 260


def run_command(cluster, *arguments):
    """Return true if the command succeeds within 30 s."""
    try:
        result = cluster.run(*arguments, check=False, timeout_s=30)
    except subprocess.TimeoutExpired:
        print(f"{arguments[:2]} has not returned after 30 s")
        return False
    if result.returncode != 0:
        print(f"{arguments[:2]} exited with {result.returncode}: {result.stdout[:500]}{result.stderr[-300:]}")
    return result.returncode == 0


def run_jobs(cluster):
    with fairfs.Client(cluster.config_path, timeout_s=20) as client:
        client.make_directory("/job")
        for index in range(MAX_LIST_COUNT):
            last_server = LIST_LENGTH + (0 if "--control" in sys.argv else index)
            servers = ",".join(map(str, [*range(LIST_LENGTH - 1), last_server]))
            if not run_command(cluster, "layout", "set", "/job", "--servers", servers):
                break
            with client.open("/job/output", "w") as file:
                file.write_at(2 * MIB, b"x")
            client.unlink("/job/output")
            if index % 50 == 0:
                print(f"after {index + 1} lists: groups={cluster.get_status().get('groups')}", flush=True)
    print(f"used {index + 1} lists, and deleted every file of them")


def main():
    with create_cluster() as cluster:
        for _ in range(SERVER_COUNT):
            cluster.add_server([64] * 6)
        cluster.bootstrap()
        cluster.put_files("earlier", 1, MIB)
        try:
            run_jobs(cluster)
        except OSError as error:
            print(f"the job failed: {error}")
        download = ("get", "/earlier/0", cluster.directory / "downloaded")
        results = {"get": run_command(cluster, *download), "status": run_command(cluster, "status")}
        results["backup"] = run_command(cluster, "metadata", "backup", cluster.directory / "backup")
        cluster.stop_all()
        for kind in ("etcd", "metadata", "storage"):
            cluster.start_all(kind)
        time.sleep(5)
        results["status after a restart"] = run_command(cluster, "status", "--wait", 20)
        results["get after a restart"] = run_command(cluster, *download)
        print(f"expected: every command succeeds; got: {results}")
        return 0 if all(results.values()) else 1


sys.exit(main())
