"""After a drain, a layout that "uses all servers" fills its one remaining server, and writes get ENOSPC.

--control resets the directory's layout to all servers after the drain.
"""
import os
import sys
import time

from cluster_support import MIB, create_cluster, import_fairfs

fairfs = import_fairfs()
FILE_COUNT = 200
FILE_SIZE = MIB


def write_files(client, directory, file_count, mode):
    errors = []
    for index in range(file_count):
        try:
            with client.open(f"{directory}/{index}", mode) as file:
                file.write_at(0, os.urandom(FILE_SIZE))
        except OSError as error:
            errors.append(error)
            if len(errors) == 5:
                break
    print(f"mode {mode} in {directory}: {len(errors)} errors", *errors[:1])
    return len(errors)


def main():
    with create_cluster() as cluster:
        cluster.add_server([128])
        for _ in range(4):
            cluster.add_server([512])
        cluster.bootstrap()
        for directory, servers in (("/old", "0,1"), ("/other", "0,2")):
            cluster.run("mkdir", directory)
            cluster.run("layout", "set", directory, "--servers", servers)
        cluster.run("disk", "drain", "--server", 1)
        cluster.stop("storage", 1)
        if "--control" in sys.argv:
            cluster.run("layout", "set", "/old", "--servers", "all")
        with fairfs.Client(cluster.config_path, timeout_s=30) as client:
            error_count = write_files(client, "/old", FILE_COUNT, "w")
            time.sleep(10)
            print(cluster.run("df").stdout, cluster.run("status").stdout, sep="")
            health = cluster.get_status()["health"]
            error_count += write_files(client, "/other", 30, "w")
            for _ in range(2):
                error_count += write_files(client, "/old", FILE_COUNT, "r+")
            print(cluster.run("df").stdout)
        print(f"expected: healthy, error_count=0; got: {health}, error_count={error_count}")
        return 0 if health == "healthy" and error_count == 0 else 1


sys.exit(main())
