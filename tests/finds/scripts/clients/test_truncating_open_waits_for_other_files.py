"""The library's truncating open of an existing file waits for the write-behind data of all files (SHARE602).

One file of a job with a limit has 14 MiB buffered. The same client opens another file with mode "w".
--control opens that file with "r+", and truncates it.
"""
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison

MAX_WAIT_S = 4

with LocalCluster(server_count=3, disk_size="256MiB") as cluster:
    cluster.run("job", "set", "checkpoint", "--limit", "1MiB/s")
    with cluster.connect_client(job="checkpoint", timeout_s=60) as client:
        with client.open("/log", "w") as file:
            file.write_at(0, b"previous run")
        with client.open("/checkpoint", "w", write_behind_bytes=16 * MIB) as checkpoint:
            for index in range(14):
                checkpoint.write_at(index * MIB, b"x" * MIB)
            start_time = time.monotonic()
            with client.open("/log", "r+" if IS_CONTROL else "w") as file:
                if IS_CONTROL:
                    file.truncate(0)
                wait_s = time.monotonic() - start_time
                assert file.stat().size == 0, "/log has not been truncated"
            cluster.run("job", "set", "checkpoint", "--limit", "1GiB/s")
exit_with_comparison(f"the truncation takes under {MAX_WAIT_S} s", f"{wait_s:.2f} s", wait_s > MAX_WAIT_S)
