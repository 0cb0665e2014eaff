# WRONG73: `ftruncate` gave `ECANCELED` outside the mount's PID namespace

- **Found by** a model developer, who checked a lead about `IORING_OP_FTRUNCATE`. Four threads each truncated a file to its present size, and 55 of 200 calls failed.
- **Cause.** The mount refuses the kernel's own truncation after a failed write. It tells that from a program's by the read of `security.capability`, which must be the thread's preceding request.
  All threads outside its PID namespace have id 0, so another thread's request could come between.
- **Fix.** For thread id 0, the checks are counted by file. Each `setattr` consumes one, and a failed write discards them, as does an extending one if the last is over 10 s old.
  A model tester pointed out that the failed request need not be the extending part of its call. That case was not reproduced, and has no test.
- **Test.** `test_ftruncate_from_outer_pid_namespace_gives_ecanceled.py` failed before.
- **Cost.** None.
- **First fix.** Each such write discarded the checks on its arrival, and 27 of 40 truncations beside a writer still failed (`test_ftruncate_beside_write_gives_ecanceled.py`).
- **Still open** if a write fails between the check and its truncation (that script with `--failing`, expected to fail), or if those are over 10 s apart. `fuse_do_truncate` (fs/fuse/file.c)
  sends the same fields as `ftruncate`. Executing the request could remove another node's append, and a success without effect could omit a truncation.
- **The lead.** `IORING_OP_FTRUNCATE` did not fail within the namespace: `test_ring_truncation_succeeds_at_present_and_earlier_sizes` also passed before.

**Evidence.** [A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that the two truncations have the same fields, size and handle.
