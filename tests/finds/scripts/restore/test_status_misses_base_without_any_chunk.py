"""`status` is healthy while migrated files that have lost all of their chunks give EIO (WRONG601).

The files are shortened, backed up, deleted except for one, and restored, so no code set changes.
--all deletes every file, and checks `fsck`, which then misses them too. --control deletes none.
"""
import sys
import time

from harness.script import IS_CONTROL, KIB, exit_with_comparison, log_event, make_data
from harness.waiting import poll_until
from operated_cluster import OperatedCluster

DELETES_ALL = "--all" in sys.argv

with OperatedCluster() as cluster:
    for _ in range(3):
        cluster.add_server([512])
    cluster.bootstrap()
    cluster.run("pool", "set", "capacity", "--code", "2+1")
    contents = {f"/file-{index}": make_data(index, 100 * KIB) for index in range(8)}
    cluster.write_files(contents)
    cluster.run("migrate", "/")
    with cluster.connect_client() as client:
        for path in contents:
            with client.open(path, "r+") as file:
                file.truncate(50 * KIB)
            contents[path] = contents[path][:50 * KIB]
        cluster.run("metadata", "backup", cluster.backup_path)
        for path in () if IS_CONTROL else list(contents)[0 if DELETES_ALL else 1:]:
            client.unlink(path)
    time.sleep(8)
    cluster.start_restore()
    cluster.attach_disks()
    bad_files = cluster.list_bad_files(contents)  # An open waits for the file's audit.
    log_event(f"{len(bad_files)} files do not read back: {list(bad_files.values())[:1]}")
    assert IS_CONTROL or bad_files, "the chunks of the deleted files have survived"
    cluster.log_command("status", "--wait", 10)
    fsck_exit_status, _ = cluster.log_command("fsck")
    cluster.log_command("find", "/", "--damaged")
    if DELETES_ALL:
        is_reported = fsck_exit_status == 1
    else:
        is_reported = poll_until(lambda: cluster.get_status()["health"] != "healthy", 5, 0.5)
    status = cluster.get_status()
    exit_with_comparison(
        f"every file reads back, or `{'fsck' if DELETES_ALL else 'status'}` reports a problem",
        f"{len(bad_files)} files fail; `fsck` exits with {fsck_exit_status}; `status` is {status['health']}, "
        f"with {status['stripes']['lost']} lost stripes",
        bad_files and not is_reported,
    )
