"""One Ctrl-C makes a buffered fsspec file in mode "ab" append the same record twice, on a healthy cluster.

With --control, the writer stops after 100 records and gets no signal.
"""
import collections
import signal
import subprocess
import sys
import time

from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

TRIAL_COUNT = 10
WRITER = """
import sys
from fairfs.filesystem import FairfsFileSystem

try:
    with FairfsFileSystem().open(sys.argv[1], "ab") as log:
        print("ready", flush=True)
        for step in range(int(sys.argv[2])):
            log.write(b"step %d\\n" % step)
            log.flush()
except KeyboardInterrupt:
    pass
"""


def find_duplicates(file_system, path):
    record_count = 100 if IS_CONTROL else 100_000
    writer = subprocess.Popen([sys.executable, "-c", WRITER, path, str(record_count)], stdout=subprocess.PIPE)
    writer.stdout.readline()
    if not IS_CONTROL:
        time.sleep(0.3)
        writer.send_signal(signal.SIGINT)
    writer.wait(timeout=60)
    counts = collections.Counter(file_system.cat_file(path).splitlines())
    return [record for record, count in counts.items() if count > 1]


signal.signal(signal.SIGINT, signal.default_int_handler)  # A background shell job would pass on SIG_IGN.
with LocalCluster(disk_size="512MiB"):
    file_system = create_file_system()
    duplicates = [
        record for trial in range(TRIAL_COUNT) for record in find_duplicates(file_system, f"/log{trial}")
    ]
sys.exit(
    report_difference(
        f"records that were written once and appear twice, in {TRIAL_COUNT} files", [], duplicates
    )
)
