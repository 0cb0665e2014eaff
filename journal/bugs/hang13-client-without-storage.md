# HANG13: a client without storage servers stalled healthy clients (partly fixed)

**Found by** a model tester. One mount's append waited for the whole of another's partition from the storage servers, and a reader in such a partition
delayed another mount's writes by 2.5 s again and again.

**Cause.** The appender held the append lock through a size query and a write without a deadline, while its session stayed alive. The reader took
its contents lease again after each expiry, although it still could not get the size for a notice.

**Fix.** The appender releases the lock after 5 s without a reply, and takes it again once the storage servers answer. A write that is still in flight is conditional, so it
either lands at the end or starts again. The time doubles, so that a job with a low limit makes progress. After a failed size query, a mount asks for
the lease only once another has succeeded.

**Tests.** `AppenderWithoutStorageServersLetsOthersAppend`. The reader needs a real partition, and has only the tester's script.

**Cost.** An append that waits 5 s for its job's share can lose its offset and be sent again.

**Second fix.** The lock is now [a lease](../appends.md), which a stalled append also loses in a reserved range. Readers of that range wait for it.
Test: `AppenderWithoutStorageServersLetsOthersAppendAfterItsReservedRange`.

**Still open.**

- Without a leader, an overwrite waits for a page read of its range on the same mount. The kernel locks the page for the read and for the write's invalidation, and the mount can
  neither answer the read correctly nor fail it without `SIGBUS`.

**Failed attempt.** Failing a page read with `EAGAIN` once no leader answered ended `test_overwrite_hangs_without_leader.py` with `SIGBUS`: `filemap_fault` repeats a read only once.
The write cannot avoid the lock, because `fuse_direct_io` calls `invalidate_inode_pages2_range` before it sends any request (Linux 6.12.124).
