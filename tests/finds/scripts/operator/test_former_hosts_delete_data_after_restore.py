"""B1, O12: metadata hosts that boot after a restore on other hosts delete data that was written since.

The metadata hosts lose power during deletions. --control leaves them switched off.
"""
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files
from restore_support import restore_backup

fairfs = import_fairfs()
DAEMONS = [f"{kind}-{index}" for kind in ("metadata", "etcd") for index in range(3)]


def main():
    with ConfiguredCluster() as former, ConfiguredCluster() as cluster:
        for _ in range(3):
            former.add_server([128])
        former.bootstrap()
        paths = list(put_files(former, "results", 96, 100000))
        former.run("metadata", "backup", cluster.directory / "backup")
        with fairfs.Client(config_path=str(former.config_path), timeout_s=5) as client:
            with ThreadPoolExecutor(16) as pool:
                deletions = [pool.submit(client.unlink, path) for path in paths]
                deletions[len(paths) // 2].result()
                for daemon in DAEMONS:
                    former.processes[daemon].kill()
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
        assert not compare_files(cluster, contents)

        if "--control" not in sys.argv:
            for daemon in DAEMONS:
                former.start_daemon(daemon)
        time.sleep(20)
        differences = compare_files(cluster, contents)
        print(f"expected: {len(paths)} intact files; got: {len(differences)} differ", differences[:1])
        print(cluster.run("status").stdout.splitlines()[0])
        print(cluster.run("fsck", check=False).stdout, end="")
        return int(bool(differences))


sys.exit(main())
