# WRONG89: the first io_uring call with offset -1 was refused

- **Found by** a model tester, in the unreleased fix of [LOSS53](loss53-io-uring-file-position.md). A read at offset 0 and then one at the file position gave `EOPNOTSUPP`.
- **Cause.** The mount counted every earlier io_uring transfer of the range as a call with offset -1.
- **Fix.** It does not if a queue has an entry with an explicit offset that covers the position.
- **Test.** The tester's `mount/first_ring_position_call_is_refused`.
- **Still open** if that entry has been reused (`--reused-entry`, expected to fail). LOSS53's fix stays, because that bug loses data without an error.
