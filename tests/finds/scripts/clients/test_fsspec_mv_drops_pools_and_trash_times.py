"""A directory that fsspec moves into a project loses its pools and its trash times.

A file that is removed from it afterwards cannot be restored. --control moves it without a project.
"""
from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference


def get_settings(path: str) -> list[str]:
    return "".join(cluster.run(kind, "get", path).stdout for kind in ("layout", "trash")).splitlines()


with LocalCluster(disk_size="256MiB", options=["--flash-per-server", 1, "--flash-size", "256MiB"]) as cluster:
    filesystem = create_file_system()
    cluster.run("mkdir", "-p", "/scratch/run", "/project")
    if not IS_CONTROL:
        cluster.run("quota", "set", "--project", "/project", "--bytes", "1GiB")
    cluster.run("layout", "set", "/scratch/run", "--stripe-unit", "128KiB", "--write-pool", "capacity")
    cluster.run("trash", "set", "/scratch/run", "--retention", "7d", "--min-age", "0")
    filesystem.pipe("/scratch/run/result", b"data")
    expected = get_settings("/scratch/run")
    filesystem.mv("/scratch/run", "/project/run")
    is_bug_shown = report_difference("settings", expected, get_settings("/project/run"))
    filesystem.rm("/project/run/result")
    print(cluster.try_run("trash", "restore", "/project/run"))
    is_bug_shown |= report_difference("the file is restored", True, filesystem.exists("/project/run/result"))
    exit_with_verdict(is_bug_shown)
