"""A job of 4 KiB random reads gets only about half of its reservation, and of its limit (F3).

A backlogged reader has a reservation of 256 requests a second beside a heavier writer. In a second run it is
alone, with a limit of that rate. With --control its requests have 128 KiB, and both rates are 128 requests a
second.
"""
from harness import IS_CONTROL, KIB, MIB, compute_rate_mib_s, print_rates, report_result, start_cluster

DURATION_S = 12
REQUEST_SIZE = 128 * KIB if IS_CONTROL else 4 * KIB
RATE_BYTES_PER_S = REQUEST_SIZE * (128 if IS_CONTROL else 256)
READER = {
    "name": "analysis",
    "weight": 1,
    "processes": 64,
    "operation": "read",
    "pattern": "random",
    "request_size": REQUEST_SIZE,
    "file_size": "512MiB",
    "stripe_unit": "1MiB",
}
WRITER = {
    "name": "checkpoint",
    "weight": 2000,
    "processes": 128,
    "operation": "write",
    "pattern": "interleaved",
    "request_size": "256KiB",
    "file_size": "128MiB",
}

fractions = {}
with start_cluster(4, bandwidth_mib_s=128, disk_size="1GiB") as cluster:
    for setting, other_setting, jobs in (
        ("reservation", "limit", [READER, WRITER]),
        ("limit", "reservation", [READER]),
    ):
        cluster.run_command(
            "job", "set", "analysis", f"--{setting}", RATE_BYTES_PER_S, f"--{other_setting}", 0
        )
        trace = cluster.run_workload(jobs, DURATION_S)
        print_rates(trace, DURATION_S, step_s=2)
        fractions[setting] = compute_rate_mib_s(trace["analysis"], 2, DURATION_S) * MIB / RATE_BYTES_PER_S
report_result(
    f"at least 0.8 of {RATE_BYTES_PER_S / MIB:.0f} MiB/s in both runs",
    ", ".join(f"{fraction:.2f} of the {setting}" for setting, fraction in fractions.items()),
    min(fractions.values()) < 0.8,
)
