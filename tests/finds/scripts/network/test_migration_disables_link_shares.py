"""Readers of weights 9 and 1 fill four links while 24 closed files of 16 MiB migrate automatically.

The readers' files name their servers, so they never migrate. The control sets `automatic = false`.
"""
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from link_mix import Job, find_worst_window, run_jobs

DURATION_S, LAYOUT = 40, "servers = [0, 1, 2, 3]"


def store_files(cluster):
    path = cluster.directory / "input"
    path.write_bytes(make_data(1, 16 * MIB))
    for index in range(24):
        cluster.run("put", path, f"/file-{index}")


enter_private_namespaces()
jobs = [
    Job("heavy", "c0", "read", 64, "256KiB", f"weight = 9\n{LAYOUT}"),
    Job("light", "c1", "read", 32, "256KiB", LAYOUT),
]
suffix = "[migration]\nautomatic = false\n" if IS_CONTROL else ""
trace = run_jobs(jobs, 200, DURATION_S, 4, prepare=store_files, flash_size="1GiB", config_suffix=suffix)
heavy_rate, light_rate = find_worst_window(trace, "heavy", "light", DURATION_S)
share = heavy_rate / (heavy_rate + light_rate)
exit_with_comparison(
    "weight 9 gets at least 72% of the two jobs' bytes in every 10 s",
    f"{share:.0%}: {heavy_rate:.1f} MiB/s beside {light_rate:.1f} MiB/s",
    share < 0.72,
)
