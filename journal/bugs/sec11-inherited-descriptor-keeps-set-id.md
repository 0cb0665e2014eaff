# SEC11: a user's write through a descriptor from root kept the set-uid bit

- **Found by** a model tester, who compared the mount with a local file system.
- **Cause.** A handle decided by its opener's uid whether a write must clear the set-id bits.
- **Fix.** If root has opened a file that has such a bit, the mount has the leader clear it before another user's first `write`, `copy_file_range`, `ftruncate` or `fallocate` through that descriptor.
- **A bit that another node sets after the open** (`--late-mode --other-node`). The mount now sends that request whatever the mode, and the leader records the user as a writer, so a later `chmod` leaves the bits clear. Stores into a mapping were not examined.
- **A bit that is set after the session has expired**, found by a second tester. The mount had reported the user under the expired handle's id, and the write then reopened the file as root.
  The client now remembers each such user (`FileHandle::AddWriter`), and a reopen reports them under the new id before the handle is confirmed. So it also covers a write that is in flight. As for a user's own descriptor, that clears the bits even if no write follows.
- **Tests.** The testers' `mount/inherited_descriptor_keeps_set_id` and `mount/set_id_survives_write_after_session_expiry`.
- **Cost.** One metadata request for each user's first write through a descriptor from root, and one for each reopen. Without a leader, see [HANG743](hang743-first-write-through-root-descriptor.md).
