"""On a healthy, idle cluster, a rename makes a world-readable sparse file unreadable to others for good.

The rename makes readers wait until the file's base is encoded again, and the worker refuses that because
the segment has too many holes. With --control the file is renamed within its directory.
"""
import os

from harness.script import IS_CONTROL, MIB, exit_with_verdict, log_event, report_difference
from harness.local_cluster import SharedCluster
from harness.users import ALICE_UID, call_as, make_home
from blocked_reader import read_as_bob, write_pieces

HEADER, PIECE, STRIDE, PIECE_COUNT = b"header", b"d" * 64, 1024, 5000
FILE_SIZE = MIB + PIECE_COUNT * STRIDE


def create_file(path) -> None:
    path.write_bytes(HEADER)
    path.chmod(0o644)
    os.truncate(path, FILE_SIZE)
    write_pieces(path, [MIB], PIECE)


with SharedCluster() as cluster:
    mount = cluster.mount()
    run, results = (make_home(mount, name, ALICE_UID, 0o755) for name in ("run", "results"))
    assert call_as(ALICE_UID, create_file, run / "file") is None
    cluster.run("migrate", "/run/file", uid=ALICE_UID)
    with cluster.connect_client() as client, client.open("/run/file", "r+") as file:
        for offset in range(MIB, FILE_SIZE, STRIDE):
            file.write_at(offset, PIECE)
    assert read_as_bob(cluster, "/run/file", len(HEADER)) == HEADER
    new_path = "/run/renamed" if IS_CONTROL else "/results/file"
    assert call_as(ALICE_UID, os.rename, run / "file", mount / new_path[1:]) is None
    result = read_as_bob(cluster, new_path, len(HEADER))
    log_event(f"root's migrate: {cluster.try_run('migrate', new_path)}")
    log_event(f"problems in status: {cluster.get_status()['problems']}")
exit_with_verdict(report_difference("bob's read after the rename", HEADER, result))
