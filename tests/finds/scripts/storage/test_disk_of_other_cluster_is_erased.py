"""A disk that belongs to another fairfs cluster must be refused unchanged.

The second cluster has another name and another key. Its cluster file lists the first cluster's disks for a
few seconds while the first cluster is stopped. The control does not list them.
"""
import sys
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, check_file, log_event, make_data, wait_until

contents = {f"/file{index}": make_data(index, 3 * MIB) for index in range(4)}
with Cluster(2) as first, Cluster(2) as second:
    for cluster in (first, second):
        cluster.start_all()
        for path, data in contents.items():
            with cluster.connect().open(path, "w") as file:
                file.write_at(0, data)
    first.kill_daemons(*first.processes)

    for server in range(2):
        if not IS_CONTROL:
            entry = f'  {{ path = "storage-{server}/disk-0"'
            second.edit_config(entry, f'  {{ path = "{first.get_disk_path(server)}" }},\n{entry}')
        second.restart_server(server)
        time.sleep(2)
        wait_until(second.is_healthy, 20)
    time.sleep(3)
    status = second.get_status()
    log_event(
        f"second cluster: {status['health']}, {sum(disk['is_up'] for disk in status['disks'])} disks are up"
    )
    second.kill_daemons(*second.processes)

    first.start_daemons(*first.metadata_daemons, *first.storage_daemons)
    wait_until(first.is_healthy, 20)
    client = first.connect(timeout_s=5)
    problems = [problem for path, data in contents.items() if (problem := check_file(client, path, data))]
    status = first.get_status()
    log_event(f"expected: the first cluster's {len(contents)} files are intact")
    log_event(f"got: {problems or 'the same'}")
    log_event(f"first cluster: {status['health']} {status['problems']}; fsck: {first.run_command('fsck')}")
    if problems:
        with client.open("/file0") as file:
            log_event(f"/file0 has {file.read_at(0, 3 * MIB).count(0)} zero bytes of {3 * MIB}")
sys.exit(1 if problems else 0)
