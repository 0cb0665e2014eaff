"""An etcd member that was down during a restore returns with its old log, and overrides the restored cluster.

Hosts 1 and 2 lose their directories while host 0 is off. The backup is restored on hosts 1 and 2, and a name
is created. Then host 0 boots. The outcome depends on an election, so the restore is repeated up to
ATTEMPT_COUNT times. --control empties the etcd directory of host 0 before it boots.
"""
import shutil
import signal
import sys
import time

from cluster_support import create_cluster, import_fairfs

fairfs = import_fairfs()
ATTEMPT_COUNT = 8
RESTART_DELAY_S = 1  # RestartSec of the systemd units.
ETCD_SNAPSHOT_ENTRY_COUNT = 10_000


def supervise_daemons(cluster, duration_s):
    """Restart each etcd member and metadata server that exits, as systemd does."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        time.sleep(RESTART_DELAY_S)
        for kind in ("etcd", "metadata"):
            for index in range(3):
                if cluster.processes[f"{kind}-{index}"].poll() is not None:
                    cluster.start(kind, index)


def age_cluster(cluster):
    """Give etcd a snapshot and a Raft term above that of a new cluster."""
    with fairfs.Client(config_path=str(cluster.config_path)) as client:
        for _ in range(ETCD_SNAPSHOT_ENTRY_COUNT // 2 + 100):
            client.make_directory("/temporary")
            client.remove_directory("/temporary")
    for index in (0, 1, 2, 0, 1, 2):
        cluster.restart("etcd", index)
        cluster.wait_until_healthy()


def restore_and_boot_old_host(cluster):
    """Return the listing of the root before and after host 0 boots."""
    cluster.stop_all(signal.SIGKILL)
    for kind in ("etcd", "metadata"):
        for index in range(3):
            shutil.rmtree(cluster.directory / f"{kind}-{index}", ignore_errors=True)
        if kind == "metadata" or "--control" not in sys.argv:
            shutil.copytree(cluster.directory / f"old-{kind}", cluster.directory / f"{kind}-0")
    token = f"{time.time_ns()}\n"
    for index in (1, 2):
        (cluster.directory / f"etcd-{index}.bootstrap").write_text(token)
        cluster.start("etcd", index)
    cluster.run("metadata", "restore", cluster.directory / "backup", "--index", 1)
    for index in (1, 2):
        cluster.start("metadata", index)
    cluster.start_all("storage")
    cluster.run("metadata", "attach")
    cluster.run("mkdir", "/after-restore")
    expected = cluster.run("ls", "/").stdout.split()
    cluster.start("etcd", 0)
    cluster.start("metadata", 0)
    supervise_daemons(cluster, 7)
    listing = cluster.run("ls", "/", check=False)
    if listing.stdout.split() != expected:
        supervise_daemons(cluster, 30)
        listing = cluster.run("ls", "/", check=False)
    return expected, listing.stdout.split() or listing.stderr.strip()


def main():
    with create_cluster() as cluster:
        for _ in range(3):
            cluster.add_server([128])
        cluster.bootstrap()
        age_cluster(cluster)
        cluster.run("mkdir", "/in-backup")
        cluster.run("metadata", "backup", cluster.directory / "backup")
        cluster.run("mkdir", "/after-backup")
        cluster.stop_all(signal.SIGKILL)
        for kind in ("etcd", "metadata"):
            (cluster.directory / f"{kind}-0").rename(cluster.directory / f"old-{kind}")
        for attempt in range(1, ATTEMPT_COUNT + 1):
            expected, actual = restore_and_boot_old_host(cluster)
            print(f"attempt {attempt}: {actual}")
            if actual != expected:
                break
        print(cluster.run("status", check=False).stdout)
        for name in ("etcd-0", "etcd-1", "etcd-2", "metadata-0", "metadata-1", "metadata-2"):
            lines = [
                line for line in cluster.read_log(name).splitlines() if line.startswith(("panic", "fairfs:"))
            ]
            print(f"{name}:", *lines[-1:])
        print(f"expected: the root lists {expected}")
        print(f"got: {actual} in attempt {attempt}")
        return 0 if actual == expected else 1


sys.exit(main())
