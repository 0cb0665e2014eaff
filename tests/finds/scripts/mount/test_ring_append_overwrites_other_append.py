"""An io_uring append whose entry is reused for a copy of the record in another registered file overwrites
other appends.

--control uses a queue that is large enough to reuse no entry. An append that fails does not count.
"""
import subprocess
import time
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

acknowledged_count = lost_count = 0
with LocalCluster() as cluster:
    mounts = [cluster.start_mount(name) for name in "abc"]
    program = cluster.directory / "ring_append"
    subprocess.run(["cc", "-o", program, Path(__file__).with_name("ring_append.c"), "-luring"], check=True)
    for name in map(str, range(20)):
        (mounts[0] / name).mkdir()
        (mounts[0] / name / "log").touch()
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        writers = [
            subprocess.Popen([program, mount / name, mount.name, "control" * IS_CONTROL], **pipes)
            for mount in mounts
        ]
        time.sleep(0.2)
        for writer in writers:
            writer.stdin.close()
        acknowledged = b"".join(writer.stdout.read() for writer in writers)
        assert all(writer.wait() == 0 for writer in writers)
        acknowledged_count += len(acknowledged)
        lost_count += len(set(acknowledged) - set(cluster.read_file(f"/{name}/log")))
print(f"expected 0 lost appends, got {lost_count} of {acknowledged_count} acknowledged")
exit_with_verdict(lost_count != 0)
