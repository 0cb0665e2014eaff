"""Shows that history_checker.py accepts a fault-free history and rejects each forgery of it.

Usage: check_forged_histories.py OUTPUT_DIRECTORY, for a run of run_history.py with --overlap 0.
"""
import copy
import math
import sys

import history_checker


def find_call(calls, from_end=False, **fields):
    return next(
        call
        for call in (reversed(calls) if from_end else calls)
        if all(call.get(name) == value for name, value in ({"outcome": "ok"} | fields).items())
    )


def find_visible_write(calls, key):
    read = next(
        call for call in calls if call["key"] == key and call["kind"] == "read" and call.get("result")
    )
    return find_call(calls, kind="write", value=read["result"])


def forge_inversion(calls):
    """A write of unknown outcome is seen by one read, and a later read returns the previous value."""
    last_read = find_call(calls, from_end=True, kind="read", key="/hot@0")
    time = last_read["end"] + 1
    calls += [
        last_read
        | {
            "kind": "write",
            "value": 7,
            "start": time,
            "end": math.inf,
            "outcome": "unknown",
            "timeout_ms": 10**9,
        },
        last_read | {"start": time + 1, "end": time + 2, "result": 7},
        last_read | {"start": time + 3, "end": time + 4},
    ]


def forge_lock_overlap(calls):
    lock = find_call(calls, kind="lock")
    calls += [
        lock | {"id": "c9.1.1", "node": "c9", "start": lock["end"] + 1e-6, "end": lock["end"] + 2e-6},
        lock | {"id": "c9.1.2", "node": "c9", "kind": "unlock", "start": lock["end"] + 3e-6},
    ]


def get_log_records(calls):
    return find_call(calls, kind="log_contents")["result"]


FORGERIES = {
    "stale_read": lambda calls: find_call(calls, True, kind="read", key="/hot@0").update(
        result=find_call(calls, kind="write", key="/hot@0")["value"]
    ),
    "stale_read (lost write)": lambda calls: find_call(calls, True, kind="read", key="/single-c0@0").update(
        result=0
    ),
    "stale_read (size)": lambda calls: find_call(calls, True, kind="read", key="/size-c1:size").update(
        result=find_call(calls, kind="write", key="/size-c1:size", method="truncate")["value"]
    ),
    "stale_read (rename)": lambda calls: find_call(calls, True, kind="read", key="/names/target0").update(
        result=0
    ),
    "torn_read": lambda calls: find_call(calls, kind="read", key="/hot@0").update(result="torn:1,2"),
    "unknown_value": lambda calls: find_call(calls, kind="read", key="/hot@0").update(result=12345),
    "read_before_write": lambda calls: find_call(calls, kind="read", key="/hot@0").update(
        result=find_call(calls, True, kind="write", key="/hot@0")["value"]
    ),
    "refused_write_visible": lambda calls: find_visible_write(calls, "/hot@0").update(
        outcome="retryable", timeout_ms=10**6
    ),
    "not_linearizable": forge_inversion,
    "lost_append": lambda calls: get_log_records(calls).pop(3),
    "duplicate_append": lambda calls: get_log_records(calls).append(get_log_records(calls)[-1]),
    "append_order": lambda calls: get_log_records(calls).reverse(),
    "torn_append": lambda calls: get_log_records(calls).append([None, 1, 1]),
    "stale_size": lambda calls: find_call(calls, True, kind="log_size").update(result=1),
    "wrong_stream_bytes": lambda calls: find_call(calls, True, kind="stream_read").update(
        result=[0, 10, False]
    ),
    "false_end_of_file": lambda calls: find_call(calls, True, kind="stream_read").update(result=[0, 0, True]),
    "two_exclusive_creates": lambda calls: calls.append(find_call(calls, kind="create") | {"id": "c9.1.1"}),
    "stale_missing_name": lambda calls: find_call(calls, True, kind="lookup", outcome="permanent").update(
        value=0
    ),
    "wrong_listing": lambda calls: find_call(calls, True, kind="list")["result"].pop(0),
    "lock_overlap": forge_lock_overlap,
    "inode_reused": lambda calls: calls.append(find_call(calls, kind="inode") | {"key": "/temporary/other"}),
    "unexpected_error_EIO": lambda calls: find_call(calls, kind="open").update(
        outcome="permanent", errno="EIO"
    ),
    "call_never_returned": lambda calls: find_call(calls, kind="close").update(outcome="pending"),
    "timeout_exceeded": lambda calls: find_call(calls, kind="write", timeout_ms=100).update(start=0),
    "wrong_contents": lambda calls: find_call(calls, kind="verify").update(result="differs"),
}


def main():
    calls, faults = history_checker.load_history(sys.argv[1])
    original_count = len(list(history_checker.check_history(calls, faults)))
    print(f"original history of {len(calls)} calls: {original_count} violations")
    missed_count = 0
    for label, forge_history in FORGERIES.items():
        forged_calls = copy.deepcopy(calls)
        forge_history(forged_calls)
        forged_calls.sort(key=lambda call: call["start"])
        names = {name for name, _, _ in history_checker.check_history(forged_calls, faults)}
        is_rejected = label.split()[0] in names
        missed_count += not is_rejected
        print(f"{label}: {'rejected' if is_rejected else 'NOT REJECTED'} {sorted(names)}")
    return 1 if original_count or missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
