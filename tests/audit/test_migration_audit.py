"""Forged records that the checker of migration_audit.py must reject."""
import pytest

from audit_data import summarize_bytes
from migration_audit import find_migration_violations
from migration_workloads import get_write_data

BASE, OVERWRITE = get_write_data(1, 100), get_write_data(2, 10)
CONTENTS = BASE[:20] + OVERWRITE + BASE[30:60] + bytes(20)
CHANGES = [
    {"operation": "put", "id": 1, "offset": 0, "length": 100},
    {"operation": "write", "id": 2, "offset": 20, "length": 10},
    {"operation": "truncate", "offset": 60},
    {"operation": "truncate", "offset": 80},
]
READ = {"operation": "read", "offset": 0, "length": 200, "path": "/file"}


def check_calls(*calls):
    fields = {"workload": "modelled", "file": "/file"}
    record = [fields | {"start": index, "end": index + 0.5} | call for index, call in enumerate(calls)]
    return find_migration_violations(record)


@pytest.mark.parametrize(
    "call, correct_fields, forged_fields",
    [
        *(
            (READ, {"summary": summarize_bytes(CONTENTS)}, {"summary": summarize_bytes(data)})
            for data in (BASE[:60] + bytes(20), CONTENTS[:60] + BASE[60:80], bytes(80), CONTENTS[:60])
        ),
        ({"operation": "size"}, {"size": 80}, {"size": 100}),
        ({"operation": "append", "id": 3, "length": 5}, {"offset": 80}, {"offset": 0}),
        ({"operation": "compare_attributes"}, {"attributes": [[1], [1]]}, {"attributes": [[1], [2]]}),
        (READ | {"error": "EIO"}, {"stage": "third_down"}, {"stage": "two_lost"}),
        (READ | {"error": "EIO"}, {"stage": "three_lost"}, {}),
        (READ | {"error": "ETIMEDOUT", "stage": "two_lost"}, {"file": 1}, {}),
    ],
)
def test_checker_rejects_forged_call(call, correct_fields, forged_fields):
    assert check_calls(*CHANGES, call | correct_fields) == []
    assert len(check_calls(*CHANGES, call | forged_fields)) == 1


def test_checker_requires_each_damaged_file_in_the_listing():
    read = READ | {"error": "EIO", "stage": "three_lost"}
    listing = {"workload": "fault", "operation": "find_damaged"}
    assert check_calls(*CHANGES, read, listing | {"paths": ["/file"]}) == []
    assert len(check_calls(*CHANGES, read, listing | {"paths": []})) == 1
