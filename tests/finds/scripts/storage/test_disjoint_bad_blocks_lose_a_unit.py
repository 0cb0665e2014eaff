"""Each of three copies has one bad block, at different offsets of one MiB. --control corrupts two."""
from damaged_chunks import corrupt_pattern, list_unreadable_units, start_cluster_with_file
from harness.script import IS_CONTROL, exit_with_verdict, make_data, report_difference

data = make_data(1, 900000)
with start_cluster_with_file(7, data) as cluster:
    corrupted_count = 0
    for server in range(7):
        offset = 10000 + corrupted_count * 300000
        if corrupted_count < (2 if IS_CONTROL else 3):
            corrupted_count += len(corrupt_pattern(cluster, data[offset:offset + 32], [server]))
    exit_with_verdict(report_difference("unreadable MiB", [], list_unreadable_units(cluster, data)))
