"""A rename of one of two hard links out of a project removes the file's charge from the project.

With --control, the second link stays in the project.
"""
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as, get_outcome, make_home

MIB = 1 << 20
LIMIT_MIB, FILE_SIZE_MIB, FILE_COUNT = 10, 8, 20


def main():
    with SharedCluster() as cluster:
        mount_point = cluster.mount()
        project = make_home(mount_point, "ocean", ALICE_UID)
        home = make_home(mount_point, "alice", ALICE_UID)
        cluster.run("quota", "set", "--project", "/ocean", "--bytes", f"{LIMIT_MIB}MiB")

        def fill_project():
            for index in range(FILE_COUNT):
                path = project / f"data{index}"
                if get_outcome(path.write_bytes, b"x" * FILE_SIZE_MIB * MIB) == "EDQUOT":
                    return f"EDQUOT at file {index}"
                if index == 0:
                    print("link out of the project:", get_outcome(os.link, path, home / "direct"))
                os.link(path, project / f"link{index}")
                if (
                    not IS_CONTROL
                    and get_outcome(os.rename, project / f"link{index}", home / "link") != "EXDEV"
                ):
                    os.unlink(home / "link")
            return "no error"

        outcome = call_as(ALICE_UID, fill_project)
        stored_mib = sum(path.stat().st_size for path in project.glob("data*")) // MIB
        print(cluster.run("quota", "list", "--projects").stdout, end="")
        print(f"expected: EDQUOT, with at most {LIMIT_MIB} MiB and one segment in /ocean")
        print(f"got:      {outcome}, with {stored_mib} MiB in /ocean")
        return report_verdict(outcome == "no error")


sys.exit(main())
