"""After the writer's descriptor is closed, other mounts must see its write-behind data.

The writer leaves the close to process exit, as a shell's `printf ... > file` subshell or any program that
writes to a redirected standard output does. No fault is injected; the disks are the modelled hard disks.
After the writer has exited with status 0, a second mount reads the file. Then a second file is written in the
same way, the first mount is removed with a plain `fairfs umount`, and the file is read with `fairfs get`.
With --control the writer calls close before it exits.
"""
import os
import subprocess
import sys
import time

from mount_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict

BLOCK_COUNT = 800
BLOCK = b"x" * MIB
WRITER = f"""
import os
for index in range({BLOCK_COUNT}):
    assert os.write(1, b"x" * {MIB}) == {MIB}
if {IS_CONTROL}:
    os.close(1)
"""


def run_writer(path):
    """Equivalent to `python3 -c WRITER > path` in a shell."""
    subprocess.run(
        ["sh", "-c", 'exec "$0" -c "$1" > "$2"', sys.executable, WRITER, str(path)],
        check=True,
        env=dict(os.environ, FAIRFS_WRITE_BEHIND="1GiB"),
        timeout=100,
    )


with Cluster("--disk-model", server_count=2, disk_size="2GiB") as cluster:
    writer_mount, reader_mount = cluster.start_mount("a"), cluster.start_mount("b")
    (writer_mount / "directory").mkdir()
    os.setxattr(writer_mount / "directory", "user.fairfs.write_behind", b"1GiB")
    run_writer(writer_mount / "directory/first")
    with open(reader_mount / "directory/first", "rb") as reader:
        visible_size = os.fstat(reader.fileno()).st_size
        last_block = os.pread(reader.fileno(), MIB, (BLOCK_COUNT - 1) * MIB)
    print(f"after exit: expected size={BLOCK_COUNT * MIB} and {MIB} bytes in the last block")
    print(f"after exit: got size={visible_size} and {len(last_block)} bytes in the last block")
    (writer_mount / "directory/first").unlink()
    run_writer(writer_mount / "directory/second")
    status = cluster.run_command("umount", writer_mount, check=False).returncode
    cluster.mount_processes[writer_mount].wait(timeout=60)
    time.sleep(25)  # Longer than the session timeout.
    with open(reader_mount / "directory/second", "rb") as reader:
        stored_count = sum(block == BLOCK for block in iter(lambda: reader.read(MIB), b""))
    print(f"after umount (exit status {status}): expected {BLOCK_COUNT} MiB stored, got {stored_count} MiB")
    print("mount log:", (cluster.directory / "a.log").read_text())
exit_with_verdict(last_block != BLOCK or stored_count != BLOCK_COUNT)
