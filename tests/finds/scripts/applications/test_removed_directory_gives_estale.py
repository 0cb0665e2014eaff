"""Calls relative to a directory that has been removed give ESTALE in place of ENOENT.

So `rm -rf` fails when two nodes clean up one tree, and `../name` fails in a removed working directory.
The control uses one mount for both `rm` commands, and keeps the working directory.
"""
import subprocess

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

ROUND_COUNT = 5

with Cluster() as cluster:
    first = cluster.start_mount("first")
    second = first if IS_CONTROL else cluster.start_mount("second")
    failure_count = 0
    for _ in range(ROUND_COUNT):
        for index in range(20):
            directory = first / f"tree/rank-{index}/output"
            directory.mkdir(parents=True)
            for name in "abc":
                (directory / name).touch()
        removers = [
            subprocess.Popen(["rm", "-rf", mount / "tree"], stderr=subprocess.PIPE, text=True)
            for mount in (first, second)
        ]
        errors = [line for remover in removers for line in remover.communicate(timeout=60)[1].splitlines()]
        statuses = [remover.returncode for remover in removers]
        print(f"rm -rf: expected exit statuses [0, 0], got {statuses}", *errors[:1])
        failure_count += any("Stale file handle" in line for line in errors)

    (first / "work").mkdir()
    (first / "input").write_text("data")
    result = subprocess.run(
        ["sh", "-c", "cat ../input" if IS_CONTROL else 'rmdir "$1" && cat ../input', "sh", second / "work"],
        cwd=second / "work",
        capture_output=True,
        text=True,
        timeout=60,
    )
    print(f"cat ../input: expected 'data', got {(result.stdout + result.stderr).strip()!r}")
exit_with_verdict(failure_count != 0 or result.stdout != "data")
