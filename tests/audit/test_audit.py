"""A short audit of a real cluster, and forged records that its checker must reject."""
import subprocess
import sys
from pathlib import Path

import pytest

from audit_checker import find_violations
from audit_data import BLOCK_SIZE, generate_bytes, summarize_bytes


@pytest.mark.parametrize(
    "arguments",
    [
        ["--duration", "20"],
        ["--duration", "12", "--faults", "pause_mount:mount"],
        [
            "--duration",
            "10",
            "--streams",
            "--disk-size",
            "1GiB",
            "--faults",
            "pause_mount:mount",
            "pause_daemon:storage",
        ],
        [
            "--duration",
            "12",
            "--faults",
            "partition_mount:mount",
            "block_port:storage",
            "block_port:metadata",
        ],
        # The other workloads have locks and unlinked files, which a session expiry ends.
        "--duration 1 --faults expire_sessions:mount --workloads descriptors rewritten racing overwrite "
        "extend follow append mapped cached names".split(),
    ],
    ids=["all", "mounts", "streams", "partitions", "expiry"],
)
def test_promises_hold_during_faults(arguments):
    result = subprocess.run(
        [sys.executable, Path(__file__).with_name("audit.py"), *arguments],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr


def make_call(operation, start, end=None, **fields):
    return dict(operation=operation, start=start, end=end or start + 0.5, interface="library") | fields


OVERWRITES = [
    make_call("write", 0, id=1, cells=[0, 8], unit=0),
    make_call("write", 1, 5, id=2, cells=[0, 4], unit=0),
    make_call("write", 1, 5, id=3, cells=[2, 6], unit=0),
]
FIRST_IDS, LAST_IDS = [1] * 8, [2, 2, 3, 3, 3, 3, 1, 1]
BLOCKS = [make_call("write", 0, id=1, offset=BLOCK_SIZE)]
TRUNCATED_BLOCKS = [*BLOCKS, make_call("truncate", 1)]
SPARSE_FILE = [
    make_call("write", 0, path="f", id=1, offset=0, length=9),
    make_call("truncate", 1, path="f", offset=4),
    make_call("truncate", 2, path="f", offset=9),
]
FOLLOWED = [make_call("write", 0, file="f", count=1)]
APPENDS = [make_call("append", 0, id=1, offset=None), make_call("append", 1, id=2, offset=None)]
CREATED = [make_call("create", 0, name=0, inode=7)]
RENAMED = [*CREATED, make_call("rename", 1, 3, name=0, destination=1)]
LOCKED = [make_call("increment", 0, 3, locked=1, unlocking=2, value=0)]

# The workload, a valid prefix, a valid last call, and the fields that make that call a violation.
FORGERIES = {
    "lost write": ("overwrite", OVERWRITES, make_call("read", 6, unit=0, ids=LAST_IDS), {"ids": FIRST_IDS}),
    "read goes back": (
        "overwrite",
        [*OVERWRITES, make_call("read", 2, unit=0, ids=LAST_IDS)],
        make_call("read", 3, unit=0, ids=LAST_IDS),
        {"ids": FIRST_IDS},
    ),
    "half a write": (
        "overwrite",
        OVERWRITES,
        make_call("read", 2, unit=0, ids=FIRST_IDS),
        {"ids": [2, 2, 1, 1, 1, 1, 1, 1]},
    ),
    "interleaved writes": (
        "overwrite",
        OVERWRITES,
        make_call("read", 6, unit=0, ids=LAST_IDS),
        {"ids": [2, 2, 3, 2, 3, 3, 1, 1]},
    ),
    "zeros": ("overwrite", OVERWRITES, make_call("read", 2, unit=0, ids=FIRST_IDS), {"ids": [0] * 8}),
    "error": ("overwrite", OVERWRITES, make_call("write", 6, unit=0, id=4, cells=[0, 1]), {"error": "EIO"}),
    "small size": ("extend", BLOCKS, make_call("size", 1, size=2 * BLOCK_SIZE), {"size": 0}),
    "early end of file": ("extend", BLOCKS, make_call("read", 1, offset=0, id=0), {"id": None}),
    "hole for data": ("extend", BLOCKS, make_call("read", 1, offset=BLOCK_SIZE, id=1), {"id": 0}),
    "truncated size returns": (
        "extend",
        TRUNCATED_BLOCKS,
        make_call("size", 2, size=0),
        {"size": 2 * BLOCK_SIZE},
    ),
    "truncated block returns": (
        "extend",
        TRUNCATED_BLOCKS,
        make_call("read", 2, offset=BLOCK_SIZE, id=None),
        {"id": 1},
    ),
    "truncated bytes return": (
        "sequential",
        SPARSE_FILE,
        make_call(
            "read", 3, path="f", offset=0, length=20, summary=summarize_bytes(generate_bytes(1, 4) + bytes(5))
        ),
        {"summary": summarize_bytes(generate_bytes(1, 9))},
    ),
    "stale page": (
        "follow",
        FOLLOWED,
        make_call("read", 1, file="f", count=1, ids=[1]),
        {"count": 0, "ids": [0]},
    ),
    "stale size": ("follow", FOLLOWED, make_call("read", 1, file="f", count=1, ids=[1]), {"ids": []}),
    "zeros after the end": (
        "follow",
        FOLLOWED,
        make_call("read", 1, file="f", count=1, ids=[1]),
        {"ids": [1, 0]},
    ),
    "lost mapped write": (
        "mapped",
        [make_call("write", 0, index=1)],
        make_call("read", 1, counts=[0, 1, 0]),
        {"counts": [0, 0, 0]},
    ),
    "mounts disagree": (
        "racing",
        [],
        make_call("race", 0, expected=[5, 7], summaries={"mount-a sendfile": [5, 7]}),
        {"summaries": {"mount-a sendfile": [9, 8]}},
    ),
    "lost append": ("append", APPENDS, make_call("read", 2, ids=[1, 2], record_size=9), {"ids": [2]}),
    "repeated append": (
        "append",
        APPENDS,
        make_call("read", 2, ids=[1, 2], record_size=9),
        {"ids": [1, 2, 2]},
    ),
    "append order": ("append", APPENDS, make_call("read", 2, ids=[1, 2], record_size=9), {"ids": [2, 1]}),
    "two exclusive creations": ("names", CREATED, make_call("create", 0, name=1, inode=8), {"name": 0}),
    "reused inode": ("names", CREATED, make_call("create", 1, name=1, inode=8), {"inode": 7}),
    "lost rename": ("names", RENAMED, make_call("lookup", 4, name=1, inode=7), {"name": 0}),
    "two renames of one name": (
        "names",
        RENAMED,
        make_call("rename", 2, name=1, destination=2, interface="mount-a"),
        {"name": 0, "destination": 1},
    ),
    "stale lookup": (
        "names",
        RENAMED,
        make_call("lookup", 2, name=1, inode=7, interface="mount-a"),
        {"error": "ESTALE"},
    ),
    "two lock holders": (
        "fcntl",
        LOCKED,
        make_call("increment", 1, 4, locked=2.5, unlocking=3, value=1),
        {"locked": 1.5},
    ),
    "lost update": (
        "flock",
        LOCKED,
        make_call("increment", 1, 4, locked=2.5, unlocking=3, value=1),
        {"value": 0},
    ),
    "one copy": (
        "fault",
        [],
        make_call("count_copies", 0, servers_by_probe={1: [0, 3]}),
        {"servers_by_probe": {1: [3]}},
    ),
}


@pytest.mark.parametrize("name", FORGERIES)
def test_checker_rejects_a_forged_record(name):
    workload, prefix, valid_call, forged_fields = FORGERIES[name]
    assert find_violations([call | {"workload": workload} for call in [*prefix, valid_call]]) == []
    assert find_violations([call | {"workload": workload} for call in [*prefix, valid_call | forged_fields]])


STALE_CREATE = [
    make_call("expire_sessions:mount", 0, 29, workload="fault"),
    make_call("create", 0, 24, name=0, inode=-1, is_stale=True, interface="mount-a"),
    make_call("create", 1, name=1, inode=7),
    make_call("lookup", 2, name=0, inode=8),
    make_call("lookup", 3, name=0, inode=8),
    make_call("unlink", 4, name=0),
]


@pytest.mark.parametrize(
    "indexes, forged_fields",
    [
        ([0], {"operation": "pause_mount:mount"}),
        ([0], {"start": 20}),
        ([1], {"end": 5}),
        ([1], {"interface": "library"}),
        ([3, 4], {"inode": 7}),
        ([4], {"inode": 9}),
        ([5], {"operation": "lookup", "inode": 8}),
    ],
)
def test_stale_create_needs_a_removal_and_an_expiry(indexes, forged_fields):
    calls = [{"workload": "names"} | call for call in STALE_CREATE]
    assert find_violations(calls) == []
    for index in indexes:
        calls[index] |= forged_fields
    assert find_violations(calls)
