"""A synced and closed overwrite changes neither mtime nor ctime after the leader's clock has been ahead.

One metadata server's clock is 30 s ahead while it leads and the file is written. That clock is then
corrected, or with --failover the server is killed. --control leaves all clocks correct.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster


class ClockCluster(TmpfsCluster):
    def start_process(self, name, node, *arguments):
        if name in self.metadata_nodes:
            library = self.directory / "step_wall_clock.so"
            source = Path(os.environ["FAIRFS_SOURCE"], "tests/finds/scripts/operator/step_wall_clock.c")
            if not library.exists():
                subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
            clock_path = self.directory / f"{name}.clock"
            clock_path.write_bytes(bytes(8))
            arguments = ("env", f"LD_PRELOAD={library}", f"WALL_CLOCK_FILE={clock_path}", *arguments)
        return super().start_process(name, node, *arguments)

    def set_clock_offset(self, name, offset_s):
        with open(self.directory / f"{name}.clock", "r+b") as file:
            file.write(offset_s.to_bytes(8, "little", signed=True))


def main():
    enter_private_namespaces()
    with ClockCluster(3, 2) as cluster:
        first, second = (cluster.add_mount(node) / "result" for node in cluster.client_nodes)
        leader, backup = cluster.find_leader(), cluster.directory / "backup"
        descriptor = os.open(second, os.O_WRONLY | os.O_CREAT)
        cluster.set_clock_offset(leader, 0 if "--control" in sys.argv else 30)
        first.write_text("old value")
        time.sleep(1)
        if "--failover" in sys.argv:
            cluster.kill_processes(leader)
        else:
            cluster.set_clock_offset(leader, 0)
        subprocess.run(["rsync", "-a", first, backup], check=True, timeout=60)
        before = first.stat()
        time.sleep(2)
        os.write(descriptor, b"new value")
        os.fsync(descriptor)
        os.close(descriptor)
        time.sleep(2)
        after = first.stat()
        subprocess.run(["rsync", "-a", first, backup], check=True, timeout=60)
        print("expected: backup='new value', and mtime and ctime change")
        print(f"got: file={first.read_text()!r} backup={backup.read_text()!r}, mtime change "
              f"{after.st_mtime - before.st_mtime:.3f} s, ctime {after.st_ctime - before.st_ctime:.3f} s")
        return int(backup.read_text() != "new value")


if __name__ == "__main__":
    sys.exit(main())
