"""After another node has moved a directory below its former child, relative paths to it give ELOOP.

The control makes both renames on the reader's own mount.
"""
import subprocess

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

with Cluster() as cluster:
    reader = cluster.start_mount("reader")
    mover = reader if IS_CONTROL else cluster.start_mount("mover")
    (mover / "run/output").mkdir(parents=True)
    (mover / "run/input").write_text("data")
    script = 'mv "$1/run/output" "$1/output" && mv "$1/run" "$1/output/run" && sleep 3 && cat run/input'
    result = subprocess.run(
        ["sh", "-c", script, "sh", mover],
        cwd=reader / "run/output",
        capture_output=True,
        text=True,
        timeout=60,
    )
    print(f"cat run/input: expected 'data', got {(result.stdout + result.stderr).strip()!r}")
exit_with_verdict(result.stdout != "data")
