"""An overwrite of a lost block must make its MiB readable. --control overwrites the whole MiB."""
from damaged_chunks import corrupt_pattern, list_unreadable_units, start_cluster_with_file
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict, make_data, report_difference

data = make_data(1, 24 * MIB)
with start_cluster_with_file(7, data) as cluster:
    corrupt_pattern(cluster, data[9000:9032])
    with cluster.connect_client() as client, client.open("/file", "r+") as file:
        file.write_at(0, data[:MIB if IS_CONTROL else 64 * KIB])
    exit_with_verdict(report_difference("unreadable MiB", [], list_unreadable_units(cluster, data)))
