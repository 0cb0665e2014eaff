# WRONG89: the first io_uring call with offset -1 was refused

**Fixed** by [a test of the kernel and its generic path](../kernel-traits.md). The guard that the rest of this file describes is deleted.

- **Found by** a model tester, in the unreleased fix of [LOSS53](loss53-io-uring-file-position.md). A read at offset 0 and then one at the file position gave `EOPNOTSUPP`.
- **Cause.** The mount counted every earlier io_uring transfer of the range as a call with offset -1.
- **Failed attempt.** The first fix searched the queues for the entry with the explicit offset, which can have been reused.
- **Fix.** The mount classifies a handle's first io_uring read and first write while their entries exist (`ClassifyRingCall`). One entry with offset -1 causes a refusal only after
  a transfer that was identified as such a call.
- **Tests.** The tester's `mount/first_ring_position_call_is_refused`, and `test_first_ring_call_at_file_position_succeeds_after_reused_entry_with_explicit_offset`.
- **Cost.** See [LOSS53](loss53-io-uring-file-position.md).
- **Still open,** since the first version of that guard: a queue that has not wrapped around can have a second entry with offset -1 from an earlier file with the same descriptor number
  (`--reused-descriptor`, expected to fail). The rule of two entries stays, because a call without a poll or after an explicit offset would otherwise lose data without an error.
