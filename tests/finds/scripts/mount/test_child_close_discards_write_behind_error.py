"""With write-behind, `fsync` and `close` must report a failed write.

The writer fills the disks, so some buffered writes fail. It then runs /bin/true as a child process. The
child closes its inherited copy of the descriptor, which consumes the error. With --control no child runs.
"""
import os
import subprocess

from mount_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict

FILE_SIZE = 200 * MIB

with Cluster(server_count=2, disk_size="128MiB") as cluster:
    writer_mount = cluster.start_mount("a", "-o", "write_behind=256MiB")
    data = os.urandom(MIB)
    errors = []
    descriptor = os.open(writer_mount / "output", os.O_WRONLY | os.O_CREAT)
    for index in range(FILE_SIZE // MIB):
        assert os.write(descriptor, data) == MIB
    if not IS_CONTROL:
        subprocess.run(["/bin/true"], check=True)
    for call in (os.fsync, os.close):
        try:
            call(descriptor)
        except OSError as error:
            errors.append(f"{call.__name__}: {error.strerror}")
    stored = cluster.read_file("/output")
    stored_count = sum(stored[offset : offset + MIB] == data for offset in range(0, FILE_SIZE, MIB))
    print(f"expected: an error from fsync or close, or {FILE_SIZE // MIB} MiB stored")
    print(f"got: errors={errors}, {stored_count} MiB stored, size={len(stored)}")
exit_with_verdict(not errors and stored_count != FILE_SIZE // MIB)
