# WRONG63: `SIGBUS` and stalls inside a growing file

- **Found by** two model testers, with many processes that extend and map one file on several mounts, at a load average of 80 to 400 on 32 cores.
- **Cause.** The mount gave its lease up while a size probe was still running. The probe then waited for a read of the last page, that read for the next lease, and the lease's refresh for the probe.
  After 1.5 s the size grew, and the read had to fail, because the probe would zero its new bytes.
- **Fix, in part.** The mount keeps the lease while a probe runs.
- **Tests.** Only the testers' races, which CI does not run. `test_load_from_growing_file_gives_sigbus.py` had 13 signals in a run before, and 0 and 2 in two runs afterwards, at a load average of over 200.
  Five shorter runs at a lower load had none. `test_growing_file_gives_sigbus.py` had none in 29 rounds.
- **Still open.** The same cycle follows if the lease expires during a probe: `test_short_storage_partition_gives_sigbus.py` had 3 signals, where it had 33 to 96, and is expected to fail.
  The two signals without a fault were not traced. Only an error releases the page without giving it data, and a fault repeats its read just once.
- **Cost.** Parallel writers can wait for one more refresh. Not measured.
- **Failed attempt (ba70e09, undone).** The size grew by `FUSE_NOTIFY_STORE`, and the kernel discarded a probe's reply after the lease had ended. The script then had no signal in three runs.
  But on an overloaded machine a model tester got stalls of 40 to 77 s, and new signals, beside `ftruncate`; probably an expiry waited for the discarded replies.
- **Narrowed by [page leases](../page-leases.md).** The size of a mapped file is lowered only under the page lease, and it does not grow until the probes have returned. The partition script then had
  no signal in one run. A read still fails if a probe waits for it while the leases expire and the file grows; `tests/mount_model` has shown that beside a pause, and so allows one failed read in a run with lease expiries.
- **It needs no truncation and no fault.** `test_load_from_growing_file_gives_sigbus.py` had 0, 4 and 1 signals in three runs, the last two on shared cores. Each followed a stall of 1.5 to 4.7 s.
