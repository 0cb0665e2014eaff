"""etcd members and metadata servers that return old, empty, damaged or late, and an etcd that fills."""
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from conftest import BINARY, Cluster, KnownBugError, find_free_port, wait_until
from mount_support import pause_processes

StartCluster = Callable[..., Cluster]
ACCEPT_COMMAND = "`fairfs metadata accept-loss`"
MIB = 1 << 20


def put_file(cluster: Cluster, name: str) -> bytes:
    data = os.urandom(100_000)
    (cluster.directory / "input").write_bytes(data)
    cluster.run("put", cluster.directory / "input", f"/{name}")
    return data


def get_file(cluster: Cluster, name: str) -> bytes:
    cluster.run("get", f"/{name}", cluster.directory / "output")
    return (cluster.directory / "output").read_bytes()


def list_problems(cluster: Cluster) -> str:
    return "\n".join(json.loads(cluster.run("status", "--json", check=False).stdout)["problems"])


def control_daemons(cluster: Cluster, action: str, **indexes_by_kind: list[int]) -> str:
    """Kill or restart the daemons of each kind (etcd, metadata or server), and return the warnings."""
    options = [f"--{kind}={index}" for kind, indexes in indexes_by_kind.items() for index in indexes]
    return cluster.control(action, *options).stderr


def synchronize_directory(source: Path, destination: Path) -> None:
    command = ["rsync", "-aS", "--delete", "--modify-window=-1", f"{source}/", str(destination)]
    assert subprocess.run(command).returncode in (0, 24)  # 24: a running daemon has removed a file.


def run_etcdctl(cluster: Cluster, index: int, *arguments: str) -> str:
    address = cluster.load_config()["etcd"][index]["client_address"]
    tls = cluster.directory / f"etcd-{index}" / "tls"
    options = [f"--cacert={tls}/authority.pem", f"--cert={tls}/certificate.pem", f"--key={tls}/key.pem"]
    command = ["etcdctl", f"--endpoints=https://{address}", *options, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def list_member_ids(cluster: Cluster, index: int) -> set[str]:
    return {line.split(",")[0] for line in run_etcdctl(cluster, index, "member", "list").splitlines()}


def list_log_indexes(cluster: Cluster, member_index: int = 0) -> list[int]:
    prefix = f"/fairfs/{cluster.load_config()['name']}/log/"
    keys = run_etcdctl(cluster, member_index, "get", "--keys-only", "--prefix", prefix).split()
    return [int(key.removeprefix(prefix)) for key in keys]


def get_database_size(cluster: Cluster) -> int:
    status = json.loads(run_etcdctl(cluster, 0, "endpoint", "status", "--write-out=json"))
    return int(status[0]["Status"]["dbSize"])


def wrap_etcd(directory: Path, monkeypatch: pytest.MonkeyPatch, command: str) -> None:
    """Make the launcher run a shell command in place of etcd, whose program is $ETCD."""
    program = shutil.which("etcd", path=os.defpath + os.pathsep + os.environ["PATH"])
    (directory / "etcd").write_text(f"#!/bin/sh\nETCD={program}\n{command}\n")
    (directory / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", f"{directory}{os.pathsep}{os.environ['PATH']}")


def start_log_writer(cluster: Cluster, tmp_path: Path, file_count: int) -> subprocess.Popen[bytes]:
    """Start to create files whose names add about 300 incompressible bytes each to the log."""
    tree = tmp_path / os.urandom(4).hex()
    tree.mkdir()
    for _ in range(file_count):
        (tree / os.urandom(120).hex()).touch()
    return subprocess.Popen([BINARY, "put", "-r", tree, f"/{tree.name}"], env=cluster.environment)


def roll_back_member(cluster: Cluster, tmp_path: Path, is_whole_host: bool) -> tuple[bytes, bytes]:
    """Stop everything. Only etcd member 0 then holds /new; return the contents of /old and /new."""
    old_data = put_file(cluster, "old")
    control_daemons(cluster, "kill", etcd=[2], metadata=[2] if is_whole_host else [])
    names = ["etcd-1", "metadata-1"] if is_whole_host else ["etcd-1"]
    if is_whole_host:
        control_daemons(cluster, "kill", metadata=[1])
    for name in names:
        synchronize_directory(cluster.directory / name, tmp_path / name)
    new_data = put_file(cluster, "new")
    cluster.control("kill", "--server", "all")
    for name in names:
        synchronize_directory(tmp_path / name, cluster.directory / name)
    return old_data, new_data


@pytest.mark.parametrize("is_whole_host", [False, True], ids=["member", "host"])
def test_restored_member_waits_for_the_late_one(
    start_cluster: StartCluster, tmp_path: Path, is_whole_host: bool
) -> None:
    cluster = start_cluster("--servers", 2)
    _, new_data = roll_back_member(cluster, tmp_path, is_whole_host)
    warnings = control_daemons(cluster, "restart", etcd=[1, 2], metadata=[1, 2], server=[0, 1])
    assert ACCEPT_COMMAND in warnings
    cluster.control("up")
    assert get_file(cluster, "new") == new_data
    cluster.run("status", "--wait", 120)


def test_rollback_that_leaves_no_trace_in_the_directory_is_detected(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    _, new_data = roll_back_member(cluster, tmp_path, is_whole_host=False)
    # Equal modification and change times, as a snapshot of the block device has.
    for path in (cluster.directory / "etcd-1/member/wal").glob("*.wal"):
        path.touch()
    warnings = control_daemons(cluster, "restart", etcd=[1, 2], metadata=[0, 1, 2], server=[0, 1])
    assert "its log ends at entry" in warnings and "copy" not in warnings
    cluster.control("up")
    assert get_file(cluster, "new") == new_data


def test_accepted_loss_reuses_no_file_id_and_late_servers_rejoin(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    assert "no metadata change is in doubt" in cluster.run("metadata", "accept-loss", check=False).stderr
    old_data, _ = roll_back_member(cluster, tmp_path, is_whole_host=True)
    control_daemons(cluster, "restart", etcd=[1, 2], metadata=[1, 2], server=[0, 1])
    assert ACCEPT_COMMAND in list_problems(cluster)
    cluster.run("metadata", "accept-loss")
    assert cluster.run("ls", "/").stdout.split() == ["old"]
    later_data = put_file(cluster, "later")

    cluster.control("up")
    cluster.run("status", "--wait", 120)
    control_daemons(cluster, "kill", etcd=[1], metadata=[1, 2])
    assert cluster.run("ls", "/").stdout.split() == ["later", "old"]
    assert (get_file(cluster, "old"), get_file(cluster, "later")) == (old_data, later_data)


@pytest.mark.parametrize("empty_members", [[0, 1], [0, 1, 2]], ids=["two", "all"])
def test_accepted_loss_replaces_a_majority_of_empty_members(
    start_cluster: StartCluster, empty_members: list[int]
) -> None:
    cluster = start_cluster("--servers", 2)
    data = put_file(cluster, "file")
    for index in range(3):
        os.kill(cluster.get_pid(f"metadata-{index}"), signal.SIGTERM)
    time.sleep(0.5)  # etcd stores the effect of the last entry, but not that the entry is committed.
    cluster.control("down")
    for index in empty_members:
        shutil.rmtree(cluster.directory / f"etcd-{index}")
    assert ACCEPT_COMMAND in cluster.control("up", check=False).stderr
    cluster.run("metadata", "accept-loss")
    assert get_file(cluster, "file") == data
    cluster.run("status", "--wait", 120)
    assert all(max(list_log_indexes(cluster, index)) >= 1 << 32 for index in range(3))


def leave_file_only_in_first_etcd_log(cluster: Cluster, tmp_path: Path) -> bytes:
    """Stop the cluster, and roll every other etcd and metadata directory back to before the file "new"."""
    put_file(cluster, "old")
    time.sleep(6)  # The metadata servers flush their directories every 5 s.
    cluster.control("down")
    names = ["etcd-1", "etcd-2", "metadata-0"]
    for name in names:
        synchronize_directory(cluster.directory / name, tmp_path / name)
    # A single metadata server does not trim the log.
    control_daemons(cluster, "restart", etcd=[0, 1, 2], metadata=[0], server=[0, 1])
    data = put_file(cluster, "new")
    list_log_indexes(cluster, member_index=0)  # A linearizable read waits until the member has every entry.
    cluster.control("down")
    for name in names:
        synchronize_directory(tmp_path / name, cluster.directory / name)
    return data


def test_refused_acceptance_does_not_exclude_the_best_log(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    data = leave_file_only_in_first_etcd_log(cluster, tmp_path)
    for name in ("etcd-1", "etcd-2", "metadata-1", "metadata-2"):
        shutil.rmtree(cluster.directory / name)
    control_daemons(cluster, "restart", etcd=[1, 2], metadata=[1, 2], server=[0, 1])
    wait_until(lambda: "restore a backup" in list_problems(cluster))
    assert "restore a backup" in cluster.run("metadata", "accept-loss", check=False).stderr

    cluster.control("restart", "--etcd=0", "--metadata=0", "--no-wait")
    wait_until(lambda: re.search(f"member 0 waits.*{ACCEPT_COMMAND}", list_problems(cluster), re.DOTALL))
    cluster.run("metadata", "accept-loss")
    assert get_file(cluster, "new") == data


def test_loss_is_not_accepted_while_a_waiting_member_is_ahead_of_the_quorum(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    data = leave_file_only_in_first_etcd_log(cluster, tmp_path)
    for index in (1, 2):
        shutil.rmtree(cluster.directory / f"etcd-{index}")
        (cluster.directory / f"etcd-{index}.bootstrap").touch()
    control_daemons(cluster, "restart", etcd=[1, 2], metadata=[0, 1, 2], server=[0, 1])
    wait_until(lambda: "etcd lacks entries" in list_problems(cluster))
    cluster.control("restart", "--etcd=0", "--no-wait")
    wait_until(lambda: "were rolled back" in list_problems(cluster))
    assert "etcd member 0 has changes" in cluster.run("metadata", "accept-loss", check=False).stderr

    control_daemons(cluster, "kill", etcd=[1, 2])
    for index in (1, 2):
        shutil.rmtree(cluster.directory / f"etcd-{index}")
    cluster.control("restart", "--etcd=1", "--etcd=2", "--no-wait")
    wait_until(lambda: re.search("member 0 waits: no majority.*\n.*waits.*\n.*waits", list_problems(cluster)))
    cluster.run("metadata", "accept-loss")
    assert get_file(cluster, "new") == data


def test_accepted_loss_waits_for_a_late_report(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--servers", 2)
    data = leave_file_only_in_first_etcd_log(cluster, tmp_path)
    for name in ("etcd-1", "etcd-2", "metadata-1", "metadata-2"):
        shutil.rmtree(cluster.directory / name)
    assert ACCEPT_COMMAND in cluster.control("up", check=False).stderr
    with pause_processes(cluster.get_pid("etcd-0")):
        command = subprocess.Popen([BINARY, "metadata", "accept-loss"], env=cluster.environment)
        time.sleep(5)  # The command sends its request after 4 s.
    assert command.wait(180) == 0
    assert get_file(cluster, "new") == data


def test_old_metadata_directories_wait_for_the_only_current_one(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 3)
    data = put_file(cluster, "old")
    cluster.control("down")
    synchronize_directory(cluster.directory / "metadata-1", tmp_path / "image")
    cluster.control("up")
    put_file(cluster, "new")
    last_index = max(list_log_indexes(cluster))
    wait_until(lambda: last_index not in list_log_indexes(cluster))
    control_daemons(cluster, "kill", metadata=[0, 1, 2])
    synchronize_directory(tmp_path / "image", cluster.directory / "metadata-1")
    shutil.rmtree(cluster.directory / "metadata-2")
    assert ACCEPT_COMMAND in control_daemons(cluster, "restart", metadata=[1, 2])
    assert "first restart storage servers" in cluster.run("metadata", "accept-loss", check=False).stderr

    control_daemons(cluster, "restart", server=[0, 1, 2])
    cluster.run("metadata", "accept-loss")
    cluster.control("up")
    assert cluster.run("ls", "/").stdout.split() == ["old"]
    assert get_file(cluster, "old") == data
    cluster.run("status", "--wait", 120)


def test_diverged_metadata_server_copies_the_state(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--servers", 2)
    put_file(cluster, "old")
    cluster.control("down")
    names = ["etcd-0", "etcd-1", "etcd-2", "metadata-1"]
    for name in names:
        synchronize_directory(cluster.directory / name, tmp_path / name)
    cluster.control("up")
    cluster.run("mkdir", "/lost")
    lost_index = max(list_log_indexes(cluster))
    cluster.control("down")
    for name in names:
        synchronize_directory(tmp_path / name, cluster.directory / name)
    # One metadata server cannot know of the rollback, and does not trim the log.
    control_daemons(cluster, "restart", etcd=[0, 1, 2], metadata=[1])
    cluster.run("mkdir", "/new")
    wait_until(lambda: max(list_log_indexes(cluster)) > lost_index + 20)
    control_daemons(cluster, "restart", metadata=[0])
    control_daemons(cluster, "kill", metadata=[1])
    assert cluster.run("ls", "/").stdout.split() == ["new", "old"]


def test_power_loss_with_a_stale_and_a_dead_host_needs_no_operator(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 2)
    control_daemons(cluster, "kill", etcd=[2], metadata=[2])
    data = put_file(cluster, "file")
    cluster.control("kill", "--server", "all")
    control_daemons(cluster, "restart", etcd=[2], metadata=[2], server=[0, 1])
    assert control_daemons(cluster, "restart", etcd=[1], metadata=[1]) == ""
    assert get_file(cluster, "file") == data


def test_drained_servers_are_not_awaited_after_a_power_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 5)
    for index in (3, 4):
        cluster.run("disk", "drain", "--server", index)
    put_file(cluster, "file")
    time.sleep(6)  # Even a loaded machine has then flushed the metadata directories.
    cluster.control("down")
    control_daemons(cluster, "restart", etcd=[0], metadata=[0], server=[0, 1])
    control_daemons(cluster, "restart", etcd=[1], metadata=[1])
    assert "file" in cluster.run("ls", "/").stdout


def test_accepted_loss_does_not_hide_a_dead_storage_server(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 3)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    put_file(cluster, "file")  # Without a group, there is nothing to attach.
    time.sleep(6)  # The metadata servers flush their directories every 5 s.
    cluster.control("down")
    control_daemons(cluster, "restart", etcd=[0], metadata=[0], server=[0, 1])
    wait_until(lambda: ACCEPT_COMMAND in list_problems(cluster))
    cluster.run("metadata", "accept-loss")
    assert "storage server 2 does not answer" in list_problems(cluster)


def test_accepted_loss_names_the_disks_whose_chunks_are_unknown(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 4)
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    put_file(cluster, "file")
    cluster.run("migrate", "/")
    time.sleep(6)  # The metadata servers flush their directories every 5 s.
    cluster.control("down")
    control_daemons(cluster, "restart", etcd=[0], metadata=[0], server=[0, 1])
    wait_until(lambda: ACCEPT_COMMAND in list_problems(cluster))
    assert "has listed the chunks of disks" in cluster.run("metadata", "accept-loss").stdout
    assert "has listed the chunks of disks" in list_problems(cluster)
    cluster.run("metadata", "attach", "--force")
    assert "has listed the chunks of disks" not in list_problems(cluster)


def stop_and_erase_two_members(cluster: Cluster) -> None:
    time.sleep(6)  # The metadata servers flush their directories every 5 s.
    cluster.control("down")
    for index in (1, 2):
        shutil.rmtree(cluster.directory / f"etcd-{index}")


def accept_loss_of_two_hosts(cluster: Cluster, server_indexes: list[int]) -> None:
    """Continue with metadata host 0 and the storage servers in `server_indexes`, create /new, and stop."""
    put_file(cluster, "old")
    time.sleep(6)  # The metadata servers flush their directories every 5 s.
    cluster.control("down")
    control_daemons(cluster, "restart", etcd=[0], metadata=[0], server=server_indexes)
    wait_until(lambda: ACCEPT_COMMAND in list_problems(cluster))
    cluster.run("metadata", "accept-loss")
    cluster.run("mkdir", "/new")
    cluster.control("down")


def test_hosts_whose_loss_was_accepted_acknowledge_no_change(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 3)
    accept_loss_of_two_hosts(cluster, server_indexes=[0])
    control_daemons(cluster, "restart", etcd=[1, 2], metadata=[1, 2], server=[1, 2])
    result = cluster.run("mkdir", "/new", check=False)
    if result.returncode == 0:
        pytest.xfail("LOSS80: no server that is up has seen the accepted loss")
    assert result.returncode == 1 and "metadata servers: " in result.stderr


def test_hosts_whose_loss_was_accepted_wait_beside_a_minority_of_storage_servers(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster("--servers", 7)
    accept_loss_of_two_hosts(cluster, server_indexes=[0, 1, 2, 3])
    control_daemons(cluster, "restart", server=[4, 5, 6])
    assert "more storage servers" in control_daemons(cluster, "restart", etcd=[1, 2], metadata=[1, 2])


def test_hosts_whose_loss_was_accepted_wait_and_join_the_survivor(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 2)
    accept_loss_of_two_hosts(cluster, server_indexes=[0, 1])
    assert "more storage servers" in control_daemons(cluster, "restart", etcd=[1, 2], metadata=[1, 2])
    control_daemons(cluster, "restart", etcd=[0])
    wait_until(lambda: len(list_member_ids(cluster, 0)) == 3)
    control_daemons(cluster, "restart", metadata=[0], server=[0, 1])
    cluster.run("status", "--wait", 120)
    assert cluster.run("ls", "/").stdout.split() == ["new", "old"]


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_second_loss_is_accepted_beside_a_host_that_missed_the_first(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_snapshot: bool
) -> None:
    if has_snapshot:  # The log then no longer names the members.
        wrap_etcd(tmp_path, monkeypatch, 'exec $ETCD "$@" --snapshot-count=5')
    cluster = start_cluster("--servers", 2)
    put_file(cluster, "old")
    time.sleep(6)  # The metadata servers flush their directories every 5 s.
    cluster.control("down")
    control_daemons(cluster, "restart", etcd=[0], metadata=[0], server=[0, 1])
    wait_until(lambda: ACCEPT_COMMAND in list_problems(cluster))
    cluster.run("metadata", "accept-loss")
    control_daemons(cluster, "restart", etcd=[1], metadata=[1])
    wait_until(lambda: len(list_member_ids(cluster, 0)) == 2)
    cluster.run("mkdir", "/new")
    cluster.control("down")
    control_daemons(cluster, "restart", etcd=[0, 2], metadata=[0, 2], server=[0, 1])
    wait_until(lambda: ACCEPT_COMMAND in list_problems(cluster))
    cluster.run("metadata", "accept-loss")
    assert cluster.run("ls", "/").stdout.split() == ["new", "old"]


def test_only_one_member_forms_a_cluster_although_it_starts_slowly(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster("--servers", 2)
    stop_and_erase_two_members(cluster)
    log_path = tmp_path / "founders"
    delay = f'case "$*" in *--initial-cluster-state=new*) echo $$ >>{log_path}; sleep 12;; esac'
    wrap_etcd(tmp_path, monkeypatch, f'{delay}\nexec $ETCD "$@"')
    assert ACCEPT_COMMAND in cluster.control("up", check=False).stderr
    cluster.run("metadata", "accept-loss")
    assert len(log_path.read_text().split()) == 1
    cluster.run("status", "--wait", 120)


def test_power_loss_with_a_dead_host_needs_no_storage_server(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 2)
    cluster.run("mkdir", "/directory")
    time.sleep(1)  # A witness flushes its position four times a second.
    cluster.control("down")
    if "more storage servers" in control_daemons(cluster, "restart", etcd=[1, 2], metadata=[1, 2]):
        pytest.xfail("HANG77: the disks are witnesses of the log")
    assert cluster.run("ls", "/").stdout.split() == ["directory"]


@pytest.mark.parametrize("kills_launcher", [False, True])
def test_second_member_joins_although_the_reply_to_its_addition_is_lost(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kills_launcher: bool
) -> None:
    cluster = start_cluster("--servers", 2)
    time.sleep(6)  # The metadata servers flush their directories every 5 s.
    cluster.control("down")
    control_daemons(cluster, "restart", etcd=[0], metadata=[0], server=[0, 1])
    wait_until(lambda: ACCEPT_COMMAND in list_problems(cluster))
    cluster.run("metadata", "accept-loss")
    marker = tmp_path / "added"
    fault = f"{'kill -KILL $PPID; ' if kills_launcher else ''}touch {marker}; exit 1"
    command = f'{shutil.which("etcdctl")} "$@" || exit\ncase "$*" in *"member add"*) {fault}'
    (tmp_path / "etcdctl").write_text(f"#!/bin/sh\n{command}; esac\n")
    (tmp_path / "etcdctl").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    cluster.control("restart", "--etcd=1", "--no-wait")
    wait_until(marker.exists)
    if kills_launcher:
        cluster.control("restart", "--etcd=1", "--no-wait")
    wait_until(lambda: cluster.run("mkdir", "-p", "/later", check=False).returncode == 0)


@pytest.mark.xfail(
    raises=KnownBugError, reason="HANG53: the only member with a log needs a second accepted loss"
)
def test_only_member_restarts_before_another_has_joined(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 2)
    stop_and_erase_two_members(cluster)
    control_daemons(cluster, "restart", etcd=[0], metadata=[0], server=[0, 1])
    wait_until(lambda: ACCEPT_COMMAND in list_problems(cluster))
    cluster.run("metadata", "accept-loss")
    cluster.control("down")
    result = cluster.control("up", check=False)
    if ACCEPT_COMMAND in result.stderr:
        raise KnownBugError(result.stderr)
    assert result.returncode == 0, result.stderr


def test_members_join_a_single_one_in_turn(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster("--servers", 2)
    stop_and_erase_two_members(cluster)
    # Member 1 is slow, so member 2 adds itself first unless it waits.
    peer_address = cluster.load_config()["etcd"][1]["peer_address"]
    log_path = tmp_path / "additions"
    (tmp_path / "etcdctl").write_text(
        f'#!/bin/sh\ncase "$*" in *"member add"*{peer_address}*) sleep 1; echo 1 >>{log_path};;\n'
        f'*"member add"*) echo 2 >>{log_path};; esac\nexec {shutil.which("etcdctl")} "$@"\n'
    )
    (tmp_path / "etcdctl").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    assert ACCEPT_COMMAND in cluster.control("up", check=False).stderr
    cluster.run("metadata", "accept-loss")
    cluster.run("status", "--wait", 120)
    assert log_path.read_text().split()[0] == "1"


@pytest.mark.xfail(raises=KnownBugError, reason="HANG70: reports pass only through a metadata server")
def test_members_join_in_turn_without_a_metadata_server(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster("--servers", 2, "--etcd-members", 5)
    control_daemons(cluster, "kill", etcd=[3, 4], metadata=[0, 1, 2])
    # Every addition fails, so member 3 keeps waiting, and member 4 should defer its own for 50 s.
    log_path = tmp_path / "additions"
    log_path.touch()
    (tmp_path / "etcdctl").write_text(
        f'#!/bin/sh\ncase "$*" in *"member add"*) echo "$*" >>{log_path}; exit 1;; esac\n'
        f'exec {shutil.which("etcdctl")} "$@"\n'
    )
    (tmp_path / "etcdctl").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    peer_addresses = [member["peer_address"] for member in cluster.load_config()["etcd"]]
    with contextlib.ExitStack() as stack:
        for index in (3, 4):
            shutil.rmtree(cluster.directory / f"etcd-{index}")
            command = [str(BINARY), f"--config={cluster.config_path}", "daemon", "etcd", f"--index={index}"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
            wait_until(lambda: peer_addresses[3] in log_path.read_text())
        time.sleep(4)
    if peer_addresses[4] in log_path.read_text():
        raise KnownBugError("member 4 did not wait for member 3")


def test_second_member_joins_although_the_first_restarts_after_the_addition(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster("--servers", 2)
    time.sleep(6)  # The metadata servers flush their directories every 5 s.
    cluster.control("down")
    control_daemons(cluster, "restart", etcd=[0], metadata=[0], server=[0, 1])
    wait_until(lambda: ACCEPT_COMMAND in list_problems(cluster))
    cluster.run("metadata", "accept-loss")
    data = put_file(cluster, "file")
    marker = tmp_path / "added"
    command = f'{shutil.which("etcdctl")} "$@" || exit\ncase "$*" in *"member add"*) kill -KILL $PPID'
    (tmp_path / "etcdctl").write_text(f"#!/bin/sh\n{command}; touch {marker}; esac\n")
    (tmp_path / "etcdctl").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    cluster.control("restart", "--etcd=1", "--no-wait")
    wait_until(marker.exists)
    (tmp_path / "etcdctl").unlink()
    cluster.control("restart", "--etcd=0", "--etcd=1", "--metadata=all", "--no-wait")
    cluster.control("restart", "--etcd=2", "--no-wait")
    wait_until(lambda: cluster.run("mkdir", "-p", "/later", check=False).returncode == 0)
    cluster.run("status", "--wait", 120)
    assert get_file(cluster, "file") == data


def test_restart_keeps_the_log_and_survives_the_loss_of_another_member(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster("--servers", 2)
    member_ids = list_member_ids(cluster, 2)
    # Member 1 fails at the moment when the launcher of member 0 first starts etcd.
    marker = tmp_path / "killed"
    kill_command = f"[ -e {marker} ] || kill -9 {cluster.get_pid('etcd-1')}; touch {marker}"
    wrap_etcd(tmp_path, monkeypatch, f'{kill_command}; exec $ETCD "$@"')
    control_daemons(cluster, "restart", etcd=[0])
    assert marker.exists()
    put_file(cluster, "file")
    assert list_member_ids(cluster, 2) == member_ids


@pytest.mark.parametrize("fault", ["old", "damaged_log", "damaged_database"])
def test_unusable_member_rejoins_a_running_cluster(
    start_cluster: StartCluster, tmp_path: Path, fault: str
) -> None:
    cluster = start_cluster("--servers", 2)
    directory = cluster.directory / "etcd-0"
    synchronize_directory(directory, tmp_path / "image")
    data = put_file(cluster, "file")
    control_daemons(cluster, "kill", etcd=[0])
    if fault == "old":
        synchronize_directory(tmp_path / "image", directory)
    else:
        pattern = "member/wal/*.wal" if fault == "damaged_log" else "member/snap/db"
        with next(directory.glob(pattern)).open("r+b") as file:
            file.write(b"\xff" * 16384)
    control_daemons(cluster, "restart", etcd=[0])
    cluster.run("status", "--wait", 120)
    control_daemons(cluster, "kill", etcd=[1])
    assert get_file(cluster, "file") == data


def test_etcd_member_that_starts_withdraws_its_doubt(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 2)
    cluster.control("kill", "--server", "all")
    cluster.control("restart", "--metadata", "all", "--etcd", 0, "--no-wait")
    log_path = cluster.directory / "logs/etcd-0.log"
    wait_until(lambda: "waits: no majority of the members is up" in log_path.read_text())
    host, port = cluster.load_config()["etcd"][1]["client_address"].split(":")
    # Like a member that has started and has no quorum, this accepts connections and never answers.
    with socket.create_server((host, int(port))):
        wait_until(lambda: Path(f"/proc/{cluster.get_pid('etcd-0')}/comm").read_text() == "etcd\n")
    last_reason = re.findall("etcd member 0 waits: (.*)", log_path.read_text())[-1]
    assert last_reason in ("it is checking a member that has started", "it is starting")


def test_metadata_server_that_answers_without_catching_up_is_not_healthy(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    control_daemons(cluster, "kill", metadata=[2])
    shutil.rmtree(cluster.directory / "metadata-2")
    config_text = cluster.config_path.read_text()
    for member in cluster.load_config()["etcd"]:
        host, port = member["client_address"].split(":")
        config_text = config_text.replace(member["client_address"], f"{host}:{int(port) + 1000}")
    config_path = cluster.directory / "without_etcd.toml"
    config_path.write_text(config_text)
    with subprocess.Popen([BINARY, "daemon", "metadata", "--index", "2", "--config", config_path]) as server:
        try:
            wait_until(lambda: "does not answer" not in list_problems(cluster))
            assert "reaches no etcd quorum" in list_problems(cluster)
        finally:
            server.kill()


def test_replaced_metadata_server_is_healthy_only_with_a_durable_copy(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    data = put_file(cluster, "file")
    wait_until(lambda: 1 not in list_log_indexes(cluster))
    for index in range(3):
        control_daemons(cluster, "kill", metadata=[index])
        shutil.rmtree(cluster.directory / f"metadata-{index}")
        control_daemons(cluster, "restart", metadata=[index])
        cluster.run("status", "--wait", 120)
    control_daemons(cluster, "kill", metadata=[0, 1, 2])
    control_daemons(cluster, "restart", metadata=[2])
    assert get_file(cluster, "file") == data


def test_lone_metadata_server_cannot_fill_etcd(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    wrap_etcd(tmp_path, monkeypatch, f'exec $ETCD "$@" --quota-backend-bytes={16 * MIB}')
    cluster = start_cluster("--servers", 2)
    control_daemons(cluster, "kill", metadata=[1, 2])
    with start_log_writer(cluster, tmp_path, 30_000) as writer:
        try:
            wait_until(lambda: "the metadata log is full" in list_problems(cluster), 120)
            cluster.run("stat", "/")
            control_daemons(cluster, "restart", metadata=[1, 2])
            assert writer.wait(240) == 0
        finally:
            writer.kill()
    cluster.run("status", "--wait", 120)


def test_cluster_recovers_from_an_etcd_that_has_reached_its_quota(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster("--servers", 2)
    data = put_file(cluster, "file")
    control_daemons(cluster, "kill", metadata=[1, 2])
    while get_database_size(cluster) < 2 * MIB:
        assert start_log_writer(cluster, tmp_path, 2000).wait() == 0
    cluster.control("kill", "--server", "all")
    wrap_etcd(tmp_path, monkeypatch, f'exec $ETCD "$@" --quota-backend-bytes={MIB}')
    cluster.control("up")
    assert get_file(cluster, "file") == data
    assert "NOSPACE" in "".join(path.read_text() for path in cluster.directory.glob("logs/etcd-*"))
    cluster.run("status", "--wait", 120)


def test_member_that_missed_a_restore_is_replaced_without_a_trial(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.control("down")
    (cluster.directory / "etcd-0").rename(tmp_path / "old")
    for path in [*cluster.directory.glob("etcd-[0-9]"), *cluster.directory.glob("metadata-[0-9]")]:
        shutil.rmtree(path)
    cluster.control("restart", "--etcd", "all")
    cluster.run("metadata", "restore", tmp_path / "backup")
    cluster.control("up")
    cluster.run("metadata", "attach")
    data = put_file(cluster, "file")
    control_daemons(cluster, "kill", etcd=[0])
    shutil.rmtree(cluster.directory / "etcd-0")
    (tmp_path / "old").rename(cluster.directory / "etcd-0")
    control_daemons(cluster, "restart", etcd=[0])
    cluster.run("status", "--wait", 120)
    log = (cluster.directory / "logs/etcd-0.log").read_text()
    assert "rejoins with a new id" in log and "it is catching up" not in log
    assert get_file(cluster, "file") == data


def bootstrap_last_members(cluster: Cluster, token: str) -> None:
    control_daemons(cluster, "kill", etcd=[1, 2], metadata=[0, 1, 2], server=[0, 1])
    for path in [*cluster.directory.glob("etcd-[12]"), *cluster.directory.glob("metadata-[0-9]")]:
        shutil.rmtree(path)
    for index in (1, 2):
        (cluster.directory / f"etcd-{index}.bootstrap").write_text(token)
    cluster.control("restart", "--etcd=1", "--etcd=2", "--no-wait")


@contextlib.contextmanager
def pause_member_through_restore(cluster: Cluster, backup_path: Path, is_replaced: bool) -> Iterator[None]:
    """Pause etcd member 0, the leader, while the caller restores `backup_path`, and check its return."""
    if is_replaced:
        control_daemons(cluster, "kill", etcd=[0])
        shutil.rmtree(cluster.directory / "etcd-0")
        control_daemons(cluster, "restart", etcd=[0])
        cluster.run("status", "--wait", 120)
    cluster.run("metadata", "backup", backup_path)
    for _ in range(3):  # Raises the Raft term above that of a new cluster.
        control_daemons(cluster, "restart", etcd=[0, 1, 2])
        cluster.run("status", "--wait", 60)
    member_id = run_etcdctl(cluster, 0, "endpoint", "status").split(", ")[1]
    for index in (1, 2):
        with contextlib.suppress(subprocess.CalledProcessError):  # Only the leader accepts it.
            run_etcdctl(cluster, index, "move-leader", member_id)
    put_file(cluster, "undone")
    paused_pid = cluster.get_pid("etcd-0")
    os.kill(paused_pid, signal.SIGSTOP)
    try:
        yield
        cluster.control("restart", "--metadata=all", "--server=0", "--server=1", "--no-wait")
        wait_until(lambda: cluster.run("metadata", "attach", check=False).returncode == 0)
        data = put_file(cluster, "file")
    finally:
        os.kill(paused_pid, signal.SIGCONT)
    time.sleep(10)  # Several election timeouts.
    assert cluster.run("ls", "/").stdout.split() == ["file"]
    control_daemons(cluster, "restart", etcd=[0])
    cluster.run("status", "--wait", 30)
    assert cluster.run("ls", "/").stdout.split() == ["file"]
    assert get_file(cluster, "file") == data


@pytest.mark.parametrize("is_replaced", [False, True], ids=["first_member_id", "later_member_id"])
def test_member_that_is_paused_through_a_restore_does_not_undo_it(
    start_cluster: StartCluster, tmp_path: Path, is_replaced: bool
) -> None:
    cluster = start_cluster("--servers", 2)
    command = ("metadata", "restore", tmp_path / "backup")
    with pause_member_through_restore(cluster, tmp_path / "backup", is_replaced):
        bootstrap_last_members(cluster, token="")
        wait_until(lambda: "may still run with its old log" in cluster.run(*command, check=False).stderr)
        bootstrap_last_members(cluster, token="second\n")
        wait_until(lambda: cluster.run(*command, check=False).returncode == 0)


def test_replaced_member_behind_a_firewall_does_not_undo_a_restore_without_a_token(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    # A closed port refuses the connections of `metadata restore`, as a firewall's REJECT rule would.
    address = cluster.load_config()["etcd"][0]["peer_address"]
    host = address.split(":")[0]
    config_path = cluster.directory / "rejected.toml"
    config_path.write_text(cluster.config_path.read_text().replace(address, f"{host}:{find_free_port(host)}"))
    command = ("--config", config_path, "metadata", "restore", tmp_path / "backup")
    with pause_member_through_restore(cluster, tmp_path / "backup", is_replaced=True):
        bootstrap_last_members(cluster, token="")
        wait_until(lambda: "may still run with its old log" in cluster.run(*command, check=False).stderr)
        bootstrap_last_members(cluster, token="second\n")
        wait_until(lambda: cluster.run(*command, check=False).returncode == 0)


def test_replaced_member_does_not_undo_a_restore_that_repeats_its_token(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    command = ("metadata", "restore", tmp_path / "backup")
    cluster.run("metadata", "backup", tmp_path / "backup")
    control_daemons(cluster, "kill", etcd=[0])
    bootstrap_last_members(cluster, token="first\n")
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0)
    cluster.control("restart", "--metadata=all", "--server=0", "--server=1", "--no-wait")
    wait_until(lambda: cluster.run("metadata", "attach", check=False).returncode == 0)
    with pause_member_through_restore(cluster, tmp_path / "backup", is_replaced=True):
        for index in (1, 2):  # As after a reinstallation.
            (cluster.directory / f"etcd-{index}.tokens").unlink()
        bootstrap_last_members(cluster, token="first\n")
        wait_until(lambda: cluster.run(*command, check=False).returncode == 0)


def test_repeated_token_is_refused(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--servers", 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    command = ("metadata", "restore", tmp_path / "backup")
    control_daemons(cluster, "kill", etcd=[0])
    bootstrap_last_members(cluster, token="first\n")
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0)
    bootstrap_last_members(cluster, token="first\n")
    wait_until(lambda: not any(cluster.directory.glob("etcd-*.bootstrap")))
    assert cluster.run(*command, check=False).returncode != 0
    assert "has been used before" in (cluster.directory / "logs/etcd-1.log").read_text()


def test_member_that_never_started_is_reported(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 2)
    host = cluster.load_config()["etcd"][0]["peer_address"].split(":")[0]
    run_etcdctl(cluster, 0, "member", "add", "extra", f"--peer-urls=https://{host}:{find_free_port(host)}")
    wait_until(lambda: "etcd has 4 members, but the cluster file lists 3" in list_problems(cluster))


def test_member_with_a_damaged_head_is_reported_and_not_used(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--servers", 2)
    data = put_file(cluster, "file")
    cluster.control("kill", "--metadata=0", "--metadata=1", "--metadata=2")
    time.sleep(1)  # etcd commits its database every 100 ms, so that no restart repeats the last append.
    cluster.control("down")
    path = cluster.directory / "etcd-0/member/snap/db"
    contents = path.read_bytes()
    for server in cluster.load_config()["metadata"]:
        address = server["address"].encode()
        contents = contents.replace(address, b"0" + address[1:])
    path.write_bytes(contents)
    cluster.control("restart", "--server", "all", "--no-wait")

    def is_reported_or_replaced() -> bool:
        problems = list_problems(cluster)
        return "a database is damaged" in problems or (path.parents[2] / "member.replaced").exists()

    wait_until(is_reported_or_replaced)
    wait_until(lambda: cluster.run("mkdir", "-p", "/later", check=False).returncode == 0)
    control_daemons(cluster, "restart", etcd=[0])
    cluster.run("status", "--wait", 120)
    assert get_file(cluster, "file") == data


def test_rollback_of_a_whole_host_is_detected_while_the_other_witness_is_down(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2)
    roll_back_member(cluster, tmp_path, is_whole_host=True)
    for path in (cluster.directory / "etcd-1/member/wal").glob("*.wal"):
        path.touch()
    cluster.control("restart", "--etcd=1", "--etcd=2", "--metadata=1", "--metadata=2", "--no-wait")
    for _ in range(5):  # Each attempt takes 15 s while the cluster waits.
        listing = cluster.run("ls", "/", check=False)
        assert listing.returncode != 0 or "new" in listing.stdout.split()


def test_disks_reveal_the_rollback_of_a_whole_host(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--servers", 2)
    control_daemons(cluster, "kill", etcd=[2], metadata=[1, 2])
    names = ["etcd-1", "metadata-1"]
    for name in names:
        synchronize_directory(cluster.directory / name, tmp_path / name)
    data = put_file(cluster, "new")
    for index in range(6):  # A server counts as down after 2 s, and a disk stores one position each second.
        put_file(cluster, f"later-{index}")
        time.sleep(1)
    cluster.control("kill", "--server", "all")
    for name in names:
        synchronize_directory(tmp_path / name, cluster.directory / name)
    for path in (cluster.directory / "etcd-1/member/wal").glob("*.wal"):
        path.touch()
    options = ["--etcd=1", "--etcd=2", "--metadata=1", "--metadata=2", "--server=0", "--server=1"]
    cluster.control("restart", *options, "--no-wait")
    wait_until(lambda: "etcd member 1 waits: its log ends at entry" in list_problems(cluster))
    assert cluster.run("ls", "/", check=False).returncode != 0
    cluster.control("up")
    assert get_file(cluster, "new") == data


def test_disks_reveal_a_rollback_of_the_last_second(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--servers", 2)
    roll_back_member(cluster, tmp_path, is_whole_host=True)
    for path in (cluster.directory / "etcd-1/member/wal").glob("*.wal"):
        path.touch()
    options = ["--etcd=1", "--etcd=2", "--metadata=1", "--metadata=2", "--server=0", "--server=1"]
    cluster.control("restart", *options, "--no-wait")
    wait_until(lambda: "etcd member 1 waits: its log ends at entry" in list_problems(cluster))
    assert cluster.run("ls", "/", check=False).returncode != 0
    cluster.control("up")
    assert "new" in cluster.run("ls", "/").stdout.split()
