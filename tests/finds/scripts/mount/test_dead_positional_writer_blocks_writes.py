"""A node that dies during explicit-offset io_uring writes delays another node's plain write by 20 s.

Nobody appends or locks. With --control, the second node writes with pwrite.
"""
import os
import signal
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict
from ring_calls import Ring, build_library

delays = []
with LocalCluster() as cluster:
    library = build_library(cluster.directory)
    mount_b = cluster.start_mount("b")
    ring = Ring(library, is_wrapped=True)
    for index in range(2):
        mount_a = cluster.start_mount(f"a{index}")
        if (pid := os.fork()) == 0:
            writer_ring = Ring(library, is_wrapped=True)
            descriptor = os.open(mount_a / f"f{index}", os.O_WRONLY | os.O_CREAT)
            for offset in range(0, 400 * MIB, MIB):
                if writer_ring.write_data(descriptor, b"a" * MIB, offset) < 0:
                    break
            os._exit(0)
        time.sleep(0.5)
        cluster.mount_processes[mount_a].send_signal(signal.SIGKILL)
        start_time = time.monotonic()
        descriptor = os.open(mount_b / f"f{index}", os.O_WRONLY | os.O_TRUNC)
        open_time = time.monotonic()
        data = b"b" * MIB
        result = os.pwrite(descriptor, data, 0) if IS_CONTROL else ring.write_data(descriptor, data, 0)
        delays.append(time.monotonic() - start_time)
        print(f"open took {open_time - start_time:.1f} s; write gave {result} after {delays[-1]:.1f} s")
        os.close(descriptor)
        os.waitpid(pid, 0)
print(f"expected delays of about 2.64 s at most, got {max(delays):.1f} s")
exit_with_verdict(max(delays) > 10)
