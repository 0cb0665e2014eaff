"""A user connects while the servers can look up the user, but not the user's groups."""
import os
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import REPOSITORY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="acts as another uid")

PROGRAM = """
import os, sys
from pathlib import Path
from harness.local_cluster import SharedCluster
from harness.users import ALICE_UID, call_as, get_outcome
from harness.waiting import wait_until

GID, FORMER_GID, UNRESOLVED_GID = 61500, 61501, 61502

def list_during_and_after_outage():
    import fairfs
    client = fairfs.Client(timeout_s=60)
    client.stat("/")
    refused_client = fairfs.Client(timeout_s=3)
    print(get_outcome(refused_client.list_directory, "/group"))
    print(f"ocean:x:{GID}:alice", file=group_file, flush=True)
    listing = client.list_directory("/group")
    wait_until(lambda: get_outcome(refused_client.list_directory, "/group") == {}, timeout_s=60)
    return listing

def list_directory(path):
    import fairfs
    return fairfs.Client(timeout_s=60).list_directory(path)

def set_group_id_bit(timeout_s):
    import fairfs
    client = fairfs.Client(timeout_s=timeout_s)
    client.set_attributes("/group", permissions=0o2770)
    return oct(client.stat("/group").mode & 0o7777)

passwd_path, group_path = Path(sys.argv[1], "passwd"), Path(sys.argv[1], "group")
passwd_path.write_text(f"root:x:0:0::/:/bin/sh\\nalice:x:{ALICE_UID}:{ALICE_UID}::/:/bin/sh\\n")
group_path.write_text(f"root:x:0:\\nformer:x:{FORMER_GID}:\\n")
os.utime(group_path, (1, 1))  # nss_wrapper reloads a file if its modification time differs in seconds.
os.environ.update(
    LD_PRELOAD="libnss_wrapper.so", NSS_WRAPPER_PASSWD=str(passwd_path), NSS_WRAPPER_GROUP=str(group_path)
)
with SharedCluster() as site, open(group_path, "a") as group_file:
    path = site.mount() / "group"
    path.mkdir(0o770)
    os.chown(path, 0, GID)
    print(call_as(ALICE_UID, list_during_and_after_outage, groups=[GID]), flush=True)
    os.chown(path, 0, FORMER_GID)
    for gid in (FORMER_GID, UNRESOLVED_GID):
        print(call_as(ALICE_UID, list_directory, "/group", groups=[gid]), flush=True)
    for gid in (FORMER_GID, UNRESOLVED_GID):
        os.chown(path, ALICE_UID, gid)
        path.chmod(0o700)
        timeout_s = 60 if gid == FORMER_GID else 3
        print(call_as(ALICE_UID, set_group_id_bit, timeout_s, groups=[gid]), flush=True)
    print(oct(path.stat().st_mode & 0o7777))
"""


HIDDEN_OUTAGE_PROGRAM = """
import os, subprocess, sys
from pathlib import Path
from harness.local_cluster import SharedCluster
from harness.users import ALICE_UID, call_as, enter_mount_namespace

GID = 61502

def list_directory(timeout_s):
    import fairfs
    return fairfs.Client(timeout_s=timeout_s).list_directory("/group")

def create_set_group_id_file():
    import fairfs
    fairfs.Client(timeout_s=2).open("/shared/new", "w", permissions=0o2770).close()

def change_group():
    import fairfs
    fairfs.Client(timeout_s=2).set_attributes("/shared/old", gid=ALICE_UID)

def list_quotas(timeout_s):
    try:
        result = site.run("quota", "list", uid=ALICE_UID, extra_groups=[GID], timeout_s=timeout_s)
    except subprocess.TimeoutExpired:
        return "ETIMEDOUT"
    return str(GID) in result.stdout

enter_mount_namespace()
config_path = Path(sys.argv[1], "nsswitch.conf")
# hesiod has no configuration, so it is unavailable.
config_path.write_text("passwd: files\\nhosts: files\\ngroup: hesiod files\\n")
subprocess.run(["mount", "--bind", config_path, "/etc/nsswitch.conf"], check=True)
with SharedCluster() as site:
    root = site.mount()
    for name, uid, mode in (("group", 0, 0o770), ("shared", 0, 0o2777), ("shared/old", ALICE_UID, 0o2660)):
        (root / name).touch() if name == "shared/old" else (root / name).mkdir()
        os.chown(root / name, uid, GID)
        (root / name).chmod(mode)
    site.run("quota", "set", "--group", GID, "--files", 1000)
    for call in ([list_directory, 2], [create_set_group_id_file], [change_group]):
        print(call_as(ALICE_UID, *call, groups=[GID]), flush=True)
    print(list_quotas(timeout_s=2), flush=True)
    config_path.write_text("passwd: files\\nhosts: files\\ngroup: files\\n")
    print(call_as(ALICE_UID, list_directory, 60, groups=[GID]), list_quotas(timeout_s=60))
"""


IDLE_SERVICE_PROGRAM = """
import os, subprocess, sys
from pathlib import Path
from harness.local_cluster import SharedCluster
from harness.users import ALICE_UID, call_as, enter_mount_namespace

LOCAL_GID, UNKNOWN_GID = 1, 61502

def list_directory(path, timeout_s):
    import fairfs
    return fairfs.Client(timeout_s=timeout_s).list_directory(path)

enter_mount_namespace()
config_path = Path(sys.argv[1], "nsswitch.conf")
config_path.write_text("passwd: files\\nhosts: files\\ngroup: files\\n")
subprocess.run(["mount", "--bind", config_path, "/etc/nsswitch.conf"], check=True)
with SharedCluster() as site:
    root = site.mount()
    for services, gid, timeout_s in (
        ("files hesiod", LOCAL_GID, 20),
        ("missing_module files", UNKNOWN_GID, 20),
        ("hesiod files", LOCAL_GID + 1, 20),
        ("hesiod [UNAVAIL=return] files", LOCAL_GID + 2, 2),
    ):
        config_path.write_text(f"passwd: files\\nhosts: files\\ngroup: {services}\\n")
        (root / str(gid)).mkdir(0o770)
        os.chown(root / str(gid), 0, gid)
        print(call_as(ALICE_UID, list_directory, f"/{gid}", timeout_s, groups=[gid]), flush=True)
"""


def run_program(source: str, directory: Path) -> list[str]:
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
    (directory / "program.py").write_text(source)
    command = [sys.executable, "-B", directory / "program.py", directory]
    return subprocess.check_output(command, env=environment, text=True, timeout=300).splitlines()


@pytest.fixture(scope="module")
def listing_outcomes(tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    """The listing or errno of the group's empty directory: during the outage, after it, for non-members."""
    return run_program(PROGRAM, tmp_path_factory.mktemp("database"))


def test_connection_regains_groups_after_outage(listing_outcomes: list[str]) -> None:
    assert listing_outcomes[1] == "{}"


def test_outage_of_group_database_denies_no_access(listing_outcomes: list[str]) -> None:
    assert listing_outcomes[0] in ("EAGAIN", "ETIMEDOUT")


def test_former_group_is_denied(listing_outcomes: list[str]) -> None:
    assert listing_outcomes[2] == "EACCES"


def test_unresolved_group_delays_no_unrelated_denial(listing_outcomes: list[str]) -> None:
    assert listing_outcomes[3] == "EACCES"


def test_chmod_drops_the_set_gid_bit_only_for_a_confirmed_non_member(listing_outcomes: list[str]) -> None:
    assert listing_outcomes[4] == "0o770"
    # A timeout during one of the attempts has an unknown outcome, which is EIO.
    assert listing_outcomes[5] in ("EAGAIN", "ETIMEDOUT", "EIO")
    assert listing_outcomes[6] == "0o700"


@pytest.fixture(scope="module")
def hidden_outage_outcomes(tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    return run_program(HIDDEN_OUTAGE_PROGRAM, tmp_path_factory.mktemp("database"))


@pytest.mark.parametrize("index", range(4), ids=["listing", "creation", "chown", "quotas"])
def test_outage_of_earlier_service_gives_no_answer(hidden_outage_outcomes: list[str], index: int) -> None:
    assert hidden_outage_outcomes[index] in ("EAGAIN", "ETIMEDOUT", "EIO")


def test_non_member_is_denied_once_every_service_answers(hidden_outage_outcomes: list[str]) -> None:
    assert hidden_outage_outcomes[4] == "EACCES False"


@pytest.fixture(scope="module")
def idle_service_outcomes(tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    return run_program(IDLE_SERVICE_PROGRAM, tmp_path_factory.mktemp("database"))


@pytest.mark.parametrize("index", range(3), ids=["later_service", "missing_module", "earlier_service"])
def test_service_that_never_runs_delays_no_denial(idle_service_outcomes: list[str], index: int) -> None:
    assert idle_service_outcomes[index] == "EACCES"


def test_required_service_delays_the_denial_of_a_local_group(idle_service_outcomes: list[str]) -> None:
    assert idle_service_outcomes[3] in ("EAGAIN", "ETIMEDOUT", "EIO")
