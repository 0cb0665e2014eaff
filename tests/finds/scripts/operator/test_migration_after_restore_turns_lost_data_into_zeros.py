"""After a restore, migration replaces the EIO of lost ranges with zeros that the file never held.

Files are rewritten with O_TRUNC after the backup, as a rotating checkpoint is. Their new segments use the
same replica groups in another order. The restore rightly gives EIO for the units that it cannot find.
--automatic waits for automatic migration in place of `fairfs migrate`.
--control rewrites the files without a truncation.
"""
import sys
import time
from collections import Counter

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from linked_cluster import LinkedCluster

enter_private_namespaces()
FILE_SIZE, BLOCK_SIZE = 16 * MIB, MIB // 16
PATHS = [f"/checkpoint-{index}" for index in range(4)]
IS_AUTOMATIC = "--automatic" in sys.argv
COLD_AGE_S = 20
EXTRA_CONFIG = f"[migration]\ncold_age_s = {COLD_AGE_S}\n" if IS_AUTOMATIC else ""

with LinkedCluster(4, (1024,), EXTRA_CONFIG) as cluster:

    def write_version(version: int, mode: str) -> None:
        with cluster.connect_client(timeout_s=30) as client:
            for path in PATHS:
                with client.open(path, mode) as file:
                    file.write_at(0, make_data(f"{path} {version}", FILE_SIZE))

    def classify_blocks() -> Counter[str]:
        outcomes = Counter()
        with cluster.connect_client(timeout_s=30) as client:
            for path in PATHS:
                versions = [make_data(f"{path} {version}", FILE_SIZE) for version in (1, 2)]
                with client.open(path) as file:
                    for offset in range(0, FILE_SIZE, BLOCK_SIZE):
                        try:
                            data = file.read_at(offset, BLOCK_SIZE)
                        except OSError as error:
                            assert error.errno == 5, error
                            outcomes["EIO"] += 1
                            continue
                        if any(data == version[offset : offset + BLOCK_SIZE] for version in versions):
                            outcomes["written data"] += 1
                        else:
                            outcomes["other data" if any(data) else "zeros"] += 1
        return outcomes

    write_version(1, "w")
    cluster.run("metadata", "backup", cluster.backup_path)
    write_version(2, "r+" if IS_CONTROL else "w")
    cluster.restore_metadata()
    log_event(f"after the restore: {dict(classify_blocks())}")
    if IS_AUTOMATIC:
        time.sleep(3 * COLD_AGE_S)
    else:
        cluster.log_command("migrate", "/")
    outcomes = classify_blocks()
    cluster.log_command("fsck")
    wrong_count = outcomes["zeros"] + outcomes["other data"]
    exit_with_comparison("written data or EIO in each block", dict(outcomes), wrong_count)
