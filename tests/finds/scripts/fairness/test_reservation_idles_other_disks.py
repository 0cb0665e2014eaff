"""A narrow job's reservation is not met, and it halves a wide writer while six of eight disks idle (F3, B3,
F9).

`narrow` has weight 1 and a reservation of 28 MiB/s on servers 0 and 1, which deliver 30. `wide` has weight
100 and may write anywhere, so it is owed the other six servers. With --control, `narrow` has weight 100 in
place of the reservation, which entitles it to the same two servers.
"""
from harness import IS_CONTROL, compute_rate_mib_s, print_rates, report_result, start_cluster

DURATION_S = 25
RESERVATION_MIB_S = 28
WIDE_SHARE_MIB_S = 6 * 32 / 2
WRITER = {"operation": "write", "pattern": "interleaved", "request_size": "256KiB"}
jobs = [
    WRITER
    | {
        "name": "narrow",
        "weight": 100 if IS_CONTROL else 1,
        "processes": 32,
        "file_size": "64MiB",
        "servers": [0, 1],
        "start_s": 2,
    },
    WRITER | {"name": "wide", "weight": 100, "processes": 128, "file_size": "128MiB"},
]

with start_cluster(8, bandwidth_mib_s=32) as cluster:
    if not IS_CONTROL:
        cluster.run_command("job", "set", "narrow", "--reservation", f"{RESERVATION_MIB_S}MiB/s")
    trace = cluster.run_workload(jobs, DURATION_S)
print_rates(trace, DURATION_S)
narrow_rate, wide_rate = (compute_rate_mib_s(trace[name], 10, DURATION_S) for name in ("narrow", "wide"))
report_result(
    f"narrow {RESERVATION_MIB_S} MiB/s and wide {WIDE_SHARE_MIB_S:.0f} MiB/s, each at least 0.8 of that",
    f"narrow {narrow_rate:.1f} MiB/s, wide {wide_rate:.1f} MiB/s",
    narrow_rate < 0.8 * RESERVATION_MIB_S or wide_rate < 0.8 * WIDE_SHARE_MIB_S,
)
