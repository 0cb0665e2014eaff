# SEC2: set-id bits survived another user's write

Found by a model tester.

**How it showed.** Root's `put` made a user's set-uid program set-uid root. A user who had a file open when root ran
`chmod 6755` overwrote it, and ran it as root.

**Cause.** `put` kept the bits although it does not keep the owner. The client decided at the open whether a write must
clear them, and the leader relied on the client.

**Fix.** `put` keeps a bit only with its owner or group. The inode records which user has it open for writing, and
`chmod` leaves the bits clear while that is another user. The writable open of a non-owner without the cluster key
clears them, because such a client need not report its writes.

**Test.** `permissions/set_id_bits_survive_write` and `put_creates_setuid_root_file` in tests/finds; `AccessRulesTest`.

**Cost.** Such a `chmod` first waits 2 s for the handle to close. Unlike on Linux, the bits go even if the other user
never writes. The bits that a writer itself sets on its open file go at its `fsync` or `close`, not at its next write.

**Failed attempts.** None.

**Follow-up.** The first fix also kept the bits clear for 24 hours after a writer had died, and a model tester found
`chmod` silently ineffective then. A lost handle now clears them when it reopens
(`permissions/chmod_drops_set_id_after_dead_writer`).

**Follow-up.** So a session expiry clears the bits of a file that another user has open for writing, even if nothing was
written. That cost stays, because the alternative leaves a changed program set-id.
