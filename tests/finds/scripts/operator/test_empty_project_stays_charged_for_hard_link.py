"""O16: a file that had a name inside a project at `quota set` stays charged to it after that name's removal.

--control copies the file instead of linking it.
"""
import errno
import os
import shutil
import sys

from harness.configured_cluster import ConfiguredCluster
from harness.script import MIB


def append_byte(path):
    try:
        with open(path, "ab") as file:
            file.write(b"x")
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def main():
    with ConfiguredCluster(metadata_count=1) as cluster:
        for _ in range(2):
            cluster.add_server([128])
        cluster.bootstrap()
        with cluster.use_mount() as root:
            (root / "ocean").mkdir()
            (root / "outside").write_bytes(os.urandom(8 * MIB))
            (shutil.copy if "--control" in sys.argv else os.link)(root / "outside", root / "ocean/data")
            cluster.run("quota", "set", "--project", "/ocean", "--bytes", "4MiB")
            (root / "ocean/data").unlink()
            cluster.run("quota", "set", "--project", "/ocean")
            print(cluster.run("quota", "list", "--projects").stdout, end="")
            outcomes = {name: append_byte(root / name) for name in ("ocean/new", "outside")}
        print(f"expected: both writes succeed, because /ocean is empty; got: {outcomes}")
        return int(set(outcomes.values()) != {"success"})


sys.exit(main())
