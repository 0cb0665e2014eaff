"""One stripe has three bad blocks. Drains must lose no further data. --control corrupts nothing."""
from damaged_chunks import corrupt_pattern, list_unreadable_units, start_cluster_with_file
from harness.script import IS_CONTROL, MIB, exit_with_verdict, make_data, report_difference

data = make_data(1, 33 * MIB)
with start_cluster_with_file(9, data) as cluster:
    servers = [0, 1, 2]
    if not IS_CONTROL:
        holders = {unit: corrupt_pattern(cluster, data[unit * MIB + 9000:][:32]) for unit in (3, 11, 19)}
        cluster.try_run("fsck")
        servers = [holders[unit][0] for unit in list_unreadable_units(cluster, data)][:3]
    expected = list_unreadable_units(cluster, data)
    for server in servers:
        if cluster.try_run("disk", "drain", "--server", server, timeout_s=20)[0] == 0:
            cluster.kill(f"storage-{server}")
    exit_with_verdict(report_difference("unreadable MiB", expected, list_unreadable_units(cluster, data)))
