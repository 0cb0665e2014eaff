"""test_server_lists_overflow_the_cluster_map.py as an ordinary user with MUNGE, who needs no cluster key.

--control uses one list throughout.
"""
import subprocess
import sys

from site_support import ALICE_UID, BOB_UID, IS_CONTROL, Site, make_home, report_result

LIST_LENGTH = 1000


def run_command(site, *arguments, uid):
    """Return the exit status, or None after 20 s."""
    try:
        return site.run(*arguments, uid=uid, check=False, timeout_s=20).returncode
    except subprocess.TimeoutExpired:
        return None


def main():
    with Site(server_count=6, cluster_options=("--disks-per-server", 6)) as site:
        make_home(site.mount(), "alice", ALICE_UID)
        local_path = site.local_directory / "sparse"
        with open(local_path, "wb") as file:
            file.seek(8 << 20)
            file.write(b"x")
        site.run("put", local_path, "/public")
        for index in range(260):
            last_server = LIST_LENGTH + (0 if IS_CONTROL else index)
            servers = ",".join(map(str, [*range(LIST_LENGTH - 1), last_server]))
            commands = [("layout", "set", "/alice", "--servers", servers), ("put", local_path, "/alice/file")]
            if any(run_command(site, *command, uid=ALICE_UID) != 0 for command in commands):
                break
        statuses = {
            "get of another user": run_command(site, "get", "/public", "/dev/null", uid=BOB_UID),
            "status of root": run_command(site, "status", uid=0),
        }
        print(f"after {index + 1} lists: expected exit status 0; got {statuses}")
        return report_result(any(status != 0 for status in statuses.values()))


sys.exit(main())
