# SEC11: a user's write through a descriptor from root kept the set-uid bit

- **Found by** a model tester, who compared the mount with a local file system.
- **Cause.** A handle decided by its opener's uid whether a write must clear the set-id bits.
- **Fix.** If root has opened a file that has such a bit, the mount has the leader clear it before another user's first `write`, `copy_file_range`, `ftruncate` or `fallocate` through that descriptor.
- **A bit that another node sets after the open** (`--late-mode --other-node`). The mount now sends that request whatever the mode, and the leader records the user as a writer, so a later `chmod` leaves the bits clear. Stores into a mapping were not examined.
- **Test.** The tester's `mount/inherited_descriptor_keeps_set_id`.
- **Cost.** One metadata request for each user's first write through a descriptor from root, which therefore needs a leader.
