# LOSS53: io_uring does not advance the file position

**Fixed** by [a test of the kernel and its generic path](../kernel-traits.md). The guard that the rest of this file describes is deleted.

- **Found by** a model developer, on Linux 7.3. Writes of `aaa` and `bbb` with offset -1 left `bbb` and position 0; a local file had `aaabbb`. Two such reads returned the same bytes.
- **Cause.** For a `FOPEN_DIRECT_IO` file, `fuse_direct_read_iter` and `fuse_direct_write_iter` pass an asynchronous call to `fuse_direct_IO`, which advances only a local copy
  of `ki_pos`. io_uring then stores the unchanged `ki_pos` as the file position. Linux 6.8 takes that path only with `O_DIRECT`. This is from upstream sources and patches of
  several versions, not from the exact source of 7.3.
- **No flag avoids it.** Accepting `FUSE_ASYNC_DIO` gave the same results. Without `FOPEN_DIRECT_IO`, reads would use the page cache, which is not coherent.
  `FOPEN_STREAM` and `FOPEN_NONSEEKABLE` forbid `pread` and `lseek`. No reply sets a file position.
- **Narrowed.** Each handle records the range of its latest consecutive reads, and of its writes. If an io_uring request starts in that range, the mount reads the submission queues.
  It replies `EOPNOTSUPP` if no queue has wrapped around, no entry with an explicit offset or an append can be the source, and two entries with offset -1 name a descriptor of
  that file at that position (`ring_position_guard.cc`, `ClassifyRingCall`).
- **Tests.** `test_ring_call_at_file_position_advances_or_fails` failed before. `test_explicit_offset_and_append_succeed_after_ring_calls_at_file_position` and
  `test_refused_ring_write_at_file_position_keeps_append_of_other_mount` check the refusal's limits. `test_io_uring_read_advances_file_position` is still expected to fail.
- **Cost.** A request that starts in the recorded range reads the thread's system call from `/proc`, and one of io_uring also its memory map and queues. Not measured.
  A second call with offset -1 is also refused after an `lseek` back, and on a later kernel without the defect. A call with an explicit offset could be refused only if its entry is invisible
  (overwritten before the queue wraps, or in a queue without a mapping) and two entries with offset -1 name the same file and position.
- **Narrowed again.** The handle also records whether io_uring has polled before a transfer of that range. One entry with offset -1 then suffices, also in a wrapped or new queue:
  if it is not the request's own, it is a later call that overlaps the range. An entry of a registered file counts until a queue wraps around. Entries of other files no longer
  prevent the refusal. `test_second_ring_call_at_file_position_advances_or_fails_in_any_queue` failed before.
- **Partly undone.** A model tester showed that an explicit offset also has that poll, so a first call with offset -1 was refused ([WRONG89](wrong89-first-ring-position-call.md)).
  One entry now suffices only if the earlier transfer was identified as a call with offset -1. That costs one reading of the queues for a handle's first io_uring read and first write
  (not measured). If that call had an explicit offset in another range, and a queue has wrapped around or been closed, the second call with offset -1 repeats the range and only the third is refused.
- **Why the position cannot be corrected.** `kiocb_done` in io_uring/rw.c stores `ki_pos` after the last reply and then posts the completion, so even an `lseek` by the mount
  would be overwritten, or race with the program's next call.
- **Open.** The loss remains for a reused entry, a registered file in a wrapped queue,
  untraceable callers, ambiguous entries, and Linux 6 without `O_DIRECT` if it is affected. The first call succeeds, so a following `write`, `read` or
  `lseek` with `SEEK_CUR` uses the old position.
