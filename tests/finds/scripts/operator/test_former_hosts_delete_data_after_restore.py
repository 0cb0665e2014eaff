"""B1, O12: metadata hosts that boot after a restore on other hosts delete data that was written since.

The metadata hosts lose power during deletions. --control leaves them switched off.
"""
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import create_cluster, import_fairfs
from restore_support import restore_backup

fairfs = import_fairfs()
DAEMONS = [(kind, index) for kind in ("metadata", "etcd") for index in range(3)]


def main():
    with create_cluster() as former, create_cluster() as cluster:
        for _ in range(3):
            former.add_server([128])
        former.bootstrap()
        paths = list(former.put_files("results", 96, 100000))
        former.run("metadata", "backup", cluster.directory / "backup")
        with fairfs.Client(config_path=str(former.config_path), timeout_s=5) as client:
            with ThreadPoolExecutor(16) as pool:
                deletions = [pool.submit(client.unlink, path) for path in paths]
                deletions[len(paths) // 2].result()
                for kind, index in DAEMONS:
                    former.processes[f"{kind}-{index}"].kill()
                pool.shutdown(cancel_futures=True)
        former.stop_all(signal.SIGKILL)

        # The same cluster file and key, with three new metadata hosts.
        cluster.name, cluster.servers = former.name, former.servers
        for name in ("cluster.key", "cluster.key.pub"):
            (cluster.directory / name).hardlink_to(former.directory / name)
        cluster.write_config()
        restore_backup(cluster, cluster.directory / "backup")
        cluster.wait_until_healthy()
        contents = {path: b"new results\n" * 10000 for path in paths}
        with fairfs.Client(config_path=str(cluster.config_path)) as client:
            for path, data in contents.items():
                with client.open(path, "w") as file:
                    file.write(data)
        assert not cluster.compare_files(contents)

        if "--control" not in sys.argv:
            for daemon in DAEMONS:
                former.start(*daemon)
        time.sleep(20)
        differences = cluster.compare_files(contents)
        print(f"expected: {len(paths)} intact files; got: {len(differences)} differ", differences[:1])
        print(cluster.run("status").stdout.splitlines()[0])
        print(cluster.run("fsck", check=False).stdout, end="")
        return int(bool(differences))


sys.exit(main())
