# HANG30: AIO reads took 3 s each beside a writable mapping

- **Found by** a model tester, in the unreleased fix of LOSS8.
- **Cause.** The mount waited for the submitter to block, to read its system call, but the submitter had gone on.
- **Fix.** AIO is [synchronous](asynchronous-read-deadlock.md), and the system call is read only if the process has a writable shared mapping on the mount.
- **Test.** The tester's `test_mapping_stalls_asynchronous_reads.py`: 16 reads take 16 ms in place of 49 s.
