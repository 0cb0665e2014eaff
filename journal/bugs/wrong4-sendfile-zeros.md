# WRONG4: `sendfile` returned zeros inside written data

- **Found by** a model tester, after short partitions. The zeros ran from an earlier end of the file to the end of that page.
- **Cause.** A probe applied a size, and then waited in `truncate_pagecache` for the last page, whose read waited for the storage servers. The lease expired,
  the file grew, and the read was answered under the next lease. The old probe then zeroed the page from its size on.
- **Fix.** Waiting reads of the last page fetch their data before the probe, and are answered as soon as the size is confirmed. If an older probe is still
  running, a read of bytes that it would zero waits 0.5 s for it, and then fails with `EIO`.
- **Test.** `test_splice_that_spans_two_leases_returns_no_zeros` in `test_mount_data_races.py`.
- **Cost.** A new size waits for the reads of the last page. Not measured.
- **A short count** is not this bug: `splice_direct_to_actor` stops at any pending signal, such as the teardown of an io_uring, as on a local file system.
