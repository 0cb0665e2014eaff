"""A user connects while the servers can look up the user, but not the user's groups."""
import os
import subprocess
import sys

import pytest
from conftest import BINARY, REPOSITORY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="acts as another uid")

PROGRAM = """
import os, sys
from pathlib import Path
from site_support import ALICE_UID, Site, call_as, get_outcome, wait_until

GID = 61500

def list_during_and_after_outage():
    import fairfs
    client = fairfs.Client(timeout_s=60)
    print(get_outcome(client.list_directory, "/group"))
    print(f"ocean:x:{GID}:alice", file=group_file, flush=True)
    wait_until(lambda: get_outcome(client.list_directory, "/group") == {}, timeout_s=60)
    return client.list_directory("/group")

passwd_path, group_path = Path(sys.argv[1], "passwd"), Path(sys.argv[1], "group")
passwd_path.write_text(f"root:x:0:0::/:/bin/sh\\nalice:x:{ALICE_UID}:{ALICE_UID}::/:/bin/sh\\n")
group_path.write_text("root:x:0:\\n")
os.utime(group_path, (1, 1))  # nss_wrapper reloads a file if its modification time differs in seconds.
os.environ.update(
    LD_PRELOAD="libnss_wrapper.so", NSS_WRAPPER_PASSWD=str(passwd_path), NSS_WRAPPER_GROUP=str(group_path)
)
with Site() as site, open(group_path, "a") as group_file:
    path = site.mount() / "group"
    path.mkdir(0o770)
    os.chown(path, 0, GID)
    print(call_as(ALICE_UID, list_during_and_after_outage, groups=[GID]))
"""


@pytest.fixture(scope="module")
def listing_outcomes(tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    """The listing or errno of the group's empty directory, during the outage and after it."""
    environment = os.environ | {
        "FAIRFS_BUILD": str(BINARY.parents[1]),
        "FAIRFS_SOURCE": str(REPOSITORY),
        "PYTHONPATH": str(REPOSITORY / "tests/finds/scripts/permissions"),
    }
    command = [sys.executable, "-B", "-c", PROGRAM, tmp_path_factory.mktemp("database")]
    return subprocess.check_output(command, env=environment, text=True, timeout=300).splitlines()


def test_connection_regains_groups_after_outage(listing_outcomes: list[str]) -> None:
    assert listing_outcomes[1] == "{}"


@pytest.mark.xfail(strict=True, reason="WRONG29: getgrouplist reports no failure")
def test_outage_of_group_database_denies_no_access(listing_outcomes: list[str]) -> None:
    assert listing_outcomes[0] != "EACCES"
