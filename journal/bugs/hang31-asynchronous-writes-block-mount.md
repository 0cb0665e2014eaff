# HANG31: one process's AIO overwrites blocked the mount

- **Found by** a model tester. Another process's cached read waited 4.1 s.
- **Cause.** For each write of a shared file, the event loop read /proc 1,000 times while the submitter ran.
- **Fix.** AIO is [synchronous](asynchronous-read-deadlock.md), so the submitter waits.
- **Test.** The tester's `test_asynchronous_writes_block_mount.py`: the longest cached read takes 0.02 s.
