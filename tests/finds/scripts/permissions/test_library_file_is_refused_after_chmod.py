"""With over 4,096 open handles, a library client cannot read an open file to its end after a chmod of its
directory.

With --control, the client has 4,000 other handles.
"""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from site_support import ALICE_UID, BOB_UID, IS_CONTROL, Site, call_as, make_home, report_result, start_as

OTHER_HANDLE_COUNT = 4000 if IS_CONTROL else 4100


def main():
    with Site() as site:
        home = make_home(site.mount(), "bob", BOB_UID, 0o755)
        for name in ("other", "data"):
            call_as(BOB_UID, (home / name).write_bytes, b"hello")
        reader_pipe, parent_pipe = os.pipe(), os.pipe()

        def read_after_chmod():
            import fairfs

            client = fairfs.Client(timeout_s=60)
            other_files = list(ThreadPoolExecutor(16).map(client.open, ["/bob/other"] * OTHER_HANDLE_COUNT))
            file = client.open("/bob/data")
            os.write(reader_pipe[1], b".")
            os.read(parent_pipe[0], 1)
            return file.read() if other_files else None

        wait_for_reader = start_as(ALICE_UID, read_after_chmod)
        os.close(reader_pipe[1])
        assert os.read(reader_pipe[0], 1) == b".", wait_for_reader()
        call_as(BOB_UID, home.chmod, 0o700)
        os.write(parent_pipe[1], b".")
        outcome = wait_for_reader()
        print(f"expected: b'hello'\ngot:      {outcome}")
        return report_result(outcome != b"hello")


sys.exit(main())
