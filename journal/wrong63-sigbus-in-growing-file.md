# WRONG63: `SIGBUS` and stalls inside a growing file

- **Found by** two model testers, with many processes that extend and map one file on several mounts, at a load average of 80 to 400 on 32 cores.
- **Cause.** The mount gave its lease up while a size probe was still running. The probe then waited for a read of the last page, that read for the next lease, and the lease's refresh for the probe.
  After 1.5 s the size grew, and the read had to fail, because the probe would zero its new bytes.
- **Fix, in part.** The mount keeps the lease while a probe runs.
- **Tests.** Only the testers' races, which CI does not run. `test_load_from_growing_file_gives_sigbus.py` had 13 signals in a run before, and 0 and 2 in two runs afterwards, at a load average of over 200.
  Five shorter runs at a lower load had none. `test_growing_file_gives_sigbus.py` had none in 29 rounds.
- **Three more causes,** from a trace of `test_short_storage_partition_gives_sigbus.py`:
  - A probe waited for a write-back, that for another mount's refresh, and that for its own probe, until the leases expired. Such a write-back now [waits only for its own pages](wrong64-munmap-precedes-announcement.md).
  - Each growth needed a probe that zeroes the last page. Once a page has been read, the size now grows by `FUSE_NOTIFY_STORE`, which zeroes nothing, and the probes only read it.
  - A probe could apply its size after the lease had ended. The kernel now discards that reply.

  The script had 10 signals in one run before, and none in three runs afterwards at a load average of 385. No deterministic test was found.
- **Still open.** Only an attribute reply reliably lowers the unbounded size, and `fuse_change_attributes` then calls `truncate_pagecache`, which waits for the last page and zeroes its end (Linux 6.12.124).
  If a read of that page arrives in between and stalls until the lease has expired, only an error releases the page, and `filemap_fault` turns the second one into `SIGBUS`. So the script stays an expected failure.
- **Cost.** Parallel writers can wait for one more refresh, and a growth takes one more command of the agent. Not measured.
