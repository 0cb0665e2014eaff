"""An io_uring RWF_APPEND write that meets another node's append leaves part of a record in the file.

Two mounts append one record each, at about the same time. The long record crosses a stripe unit's boundary.
"ordinary" is write() with O_APPEND, "ring" is io_uring, and "direct" is io_uring with O_DIRECT.
The submission queues have wrapped around, except with --control.
"""
import collections
import errno
import itertools
import subprocess
import time
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, exit_with_verdict

LETTERS = "ab"
CASES = [
    (("ordinary", "ring"), (4 * KIB, 200 * KIB)),
    (("ordinary", "direct"), (4 * KIB, 200 * KIB)),
    (("ordinary", "ring"), (400 * KIB, 200 * KIB)),
]
INITIAL_SIZE = 1000 * KIB
ROUND_COUNT = 80


def run_appends(program, paths, modes, lengths, delay):
    """Returns each writer's count or negative error number. A negative `delay` starts the second first."""
    writers = [
        subprocess.Popen(
            [program, path, letter, str(length), mode + ("" if IS_CONTROL else ",wrapped")],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for path, letter, mode, length in zip(paths, LETTERS, modes, lengths)
    ]
    for writer in writers:
        writer.stdout.readline()
    for writer in writers if delay >= 0 else reversed(writers):
        writer.stdin.close()
        time.sleep(abs(delay))
    return [int(writer.stdout.read()) + writer.wait() for writer in writers]


is_bug_shown = False
with LocalCluster() as cluster:
    mounts = [cluster.start_mount(name) for name in LETTERS]
    program = cluster.directory / "ring_records"
    subprocess.run(["cc", "-o", program, Path(__file__).with_name("ring_records.c"), "-luring"], check=True)
    for modes, lengths in CASES:
        wrong_outcomes = collections.Counter()
        for index in range(ROUND_COUNT):
            paths = [mount / f"{'-'.join(modes)}-{index}" for mount in mounts]
            paths[0].write_bytes(b"-" * INITIAL_SIZE)
            results = run_appends(program, paths, modes, lengths, (index % 8 - 3) * 0.0005)
            data = cluster.read_file(f"/{paths[0].name}")[INITIAL_SIZE:]
            paths[0].unlink()
            runs = [(chr(byte), len(list(run))) for byte, run in itertools.groupby(data)]
            if sorted(runs) != [(letter, count) for letter, count in zip(LETTERS, results) if count > 0]:
                outcomes = [errno.errorcode.get(-result, result) for result in results]
                wrong_outcomes[f"results {outcomes}, appended bytes {runs}"] += 1
        print(f"{modes} {lengths}: expected 0 torn files, got {wrong_outcomes.total()}", flush=True)
        for outcome, count in wrong_outcomes.items():
            print(f"    {count} times: {outcome}")
        is_bug_shown |= bool(wrong_outcomes)
exit_with_verdict(is_bug_shown)
