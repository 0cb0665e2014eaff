# WRONG68: an append with unknown flags lands at the old end after a truncation

- **Found by** a model tester. An io_uring `RWF_APPEND` raced with another node's truncation to 0, and followed 60 KiB of zeros in 182 of 200 rounds.
- **Cause.** The mount cannot tell such an append from a write at that offset, and refuses it only if the range has data. Untraceable callers always had this.
  A queue that has wrapped around has it since the fix of [LOSS42](loss42-ring-entry-of-another-write.md), which is the worse bug.
- **Fix.** If only an append in the queues has the request's data, the write queries the size under the append lock, and fails with `EAGAIN` unless that equals its offset.
  It takes effect only in the generation of that query.
- **Tests.** `test_ring_append_undoes_truncation.py` failed before. CI runs `test_append_from_wrapped_queue_does_not_undo_truncation` and `LockingTest.ProbableAppendWritesNothingAfterATruncation`.
- **Cost.** The lock and a size query for each such write. Not measured.
- **Open** for an untraceable caller, and for an entry that is reused before its write runs (`test_untraceable_append_undoes_truncation.py`, expected to fail). `fuse_write_flags` in fs/fuse/file.c
  adds only `O_DSYNC` and `O_SYNC` to the descriptor's flags, so the request equals that of a plain `write` at the old end, which must land there. No reply is right for both,
  and a refusal would fail every such program whose output another node truncates.
