"""A directory with files stays empty on one node, after a rename onto its old name raced with its move.

The second node retries `rename("staging", "output")`, which fails while "output" has entries, and the first
node runs `mv output archive`. A process on the second node has a file in that directory open. The control
lets the move finish before the rename starts.
"""
import errno
import os
import subprocess
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

DURATION_S = 40 if IS_CONTROL else 240  # About one round in 30 hits the race, and a round takes 1 s.


def try_rename(source, destination):
    try:
        os.rename(source, destination)
    except OSError as error:
        if error.errno != errno.ENOTEMPTY:
            raise
        return False
    return True


with Cluster() as cluster:
    first, second = cluster.start_mount("first"), cluster.start_mount("second")
    failure_count = round_count = 0
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline and failure_count == 0:
        round_count += 1
        first_run, second_run = first / f"run-{round_count}", second / f"run-{round_count}"
        (first_run / "output").mkdir(parents=True)
        (first_run / "staging").mkdir()
        for name in ("log", "result"):
            (first_run / "output" / name).write_text("data")
        with open(second_run / "output/log"):
            mover = subprocess.Popen(["mv", first_run / "output", first_run / "archive"])
            if IS_CONTROL:
                mover.wait(timeout=60)
            for _ in range(100_000):
                if try_rename(second_run / "staging", second_run / "output"):
                    break
            mover.wait(timeout=60)
            expected = sorted(os.listdir(first_run / "archive"))
            if sorted(os.listdir(second_run / "archive")) == expected:
                continue
            failure_count += 1
            script = "sleep 5; ls -a archive; echo ls=$?; cat archive/result; touch archive/new"
            result = subprocess.run(
                ["sh", "-c", script],
                cwd=second_run,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=60,
            )
            print(f"expected {expected} on both nodes; 5 s later the second node gives:\n{result.stdout}")
        time.sleep(1)
        print(f"after the file is closed, the second node lists {sorted(os.listdir(second_run / 'archive'))}")
    print(f"the second node lists a wrong directory in {failure_count} of {round_count} rounds; expected 0")
exit_with_verdict(failure_count != 0)
