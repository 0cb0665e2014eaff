"""Read errors of under 2 s on the source of a repair leave lost pieces on the new member, and `status` is
healthy.

With --control, the source has no read errors.
"""
import sys
import time

from storage_cluster import (
    IS_CONTROL,
    KIB,
    Cluster,
    check_file,
    find_all_offsets,
    log_event,
    make_data,
    wait_until,
)
from index_damage import list_holders

with Cluster(4, "64MiB") as cluster:
    disks = [cluster.add_fault_disk(server) for server in range(4)]
    cluster.start_all()
    client, data = cluster.connect(), make_data(1, 256 * KIB)
    with client.open("/file", "w") as file:
        file.write_at(0, data)
    source, failed = list_holders(cluster, data)
    address = find_all_offsets(cluster.get_disk_path(source), data[:64])[0]
    if not IS_CONTROL:
        disks[source].set_fault("read_error", address + 8 * KIB, address + 12 * KIB)
    cluster.kill_daemons(("storage", failed))
    # Nothing reads the sector before the repair, so the fault lasts only from the first error on.
    if not IS_CONTROL:
        assert wait_until(disks[source].get_error_count, 40, 0.01), "the repair has not read the sector"
        time.sleep(0.5)
        disks[source].clear_faults()
        log_event(
            f"the sector failed {disks[source].get_error_count()} reads in 0.5 s, and is readable again"
        )
    time.sleep(2)
    assert wait_until(lambda: cluster.get_status()["groups"]["degraded"] == 0, 40)
    cluster.get_disk_path(failed).write_bytes(b"")
    with open(cluster.get_disk_path(failed), "wb") as file:
        file.truncate(64 * KIB * KIB)
    cluster.start_daemons(("storage", failed))
    cluster.require_healthy()
    time.sleep(10)
    log_event(f"status: {cluster.get_status()['health']}, warnings {cluster.get_status()['warnings']}")
    log_event(f"fsck --quick: {cluster.run_command('fsck', '--quick')}")
    cluster.kill_daemons(("storage", source))
    failure = check_file(client, "/file", data)
    log_event(f"expected the file's data after the crash of server {source}, got: {failure or 'the data'}")
sys.exit(1 if failure else 0)
