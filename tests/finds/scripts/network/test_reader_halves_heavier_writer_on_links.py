"""A writer of weight 9 runs alone on four limited links for 8 s, and then beside a reader of weight 1.

The writer's copies need half of the outbound capacity, which is under its share. In the control, the reader
asks for only 10 MiB/s, so the outbound links have no queue.
"""
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from link_mix import Job, compute_rate_mib_s, run_jobs

DURATION_S, READER_START_S = 22, 8

enter_private_namespaces()
reader_keys = f"start_s = {READER_START_S}\n" + ("rate_per_s = 160" if IS_CONTROL else "")
jobs = [
    Job("writer", "c0", "write", 256, "64KiB", "weight = 9", file_size="256MiB"),
    Job("reader", "c1", "read", 128, "64KiB", reader_keys, file_size="256MiB"),
]
trace = run_jobs(jobs, 200, DURATION_S, server_count=4)
alone_rate = compute_rate_mib_s(trace, "writer", 2, READER_START_S)
writer_rate, reader_rate = (compute_rate_mib_s(trace, job.name, DURATION_S - 10, DURATION_S) for job in jobs)
exit_with_comparison(
    f"the writer keeps about the {alone_rate:.1f} MiB/s that it writes alone",
    f"{writer_rate:.1f} MiB/s, beside {reader_rate:.1f} MiB/s for the reader of weight 1",
    writer_rate < 0.62 * alone_rate,
)
