# LOSS47: a store into bytes that `read` had just returned was lost

- **Found by** a model tester. One mount set a flag with `pwrite`. Another saw it with `pread`, cleared it through a mapping and called `msync`. The flag stayed set in 170 of 300 rounds.
  Stores into the new bytes of a growing file were lost too.
- **Cause.** A read shows a write before the mount has had its notice. The kernel then still has the old page, against which the store is no change, or the old size, at which it cuts the write-back.
- **Fix.** If the file is open for reading and writing on the mount, such a read waits until the kernel has the size, and drops the pages that differ from its data. A running page read that differs is fetched again.
- **Tests.** `test_store_after_read_of_running_overwrite_is_kept` and `test_kernel_has_size_that_read_has_shown`. The tester's two scripts lost 0 of 300 and 0 of 2,355 stores.
- **Cost.** Such a read waits for one refresh or invalidation, and beside another writer it is compared with the mapped pages. Not measured.
- **Fix for a read on a third client.** A writer without the write lease, or with mapped pages, marks its writes. Both copies report the mark to readers for 5 to 10 s. Such a read or page fault
  returns after a `DropPagesRequest`, for which the mounts that have the file open for writing drop those pages and take the size.
  Tests: `test_store_after_read_on_third_mount_is_kept`, `test_store_after_read_on_writing_mount_is_kept` and `ReadOfRunningWriteWaitsOnlyForHoldersWithWritableHandles`.
- **Its cost.** One request to the leader for each such read, which waits up to 2.64 s for a paused mount, and 3 s once if no leader answers. Not measured. The wire format has one more request and five more fields.
- **Still open.** The third client does not wait in these cases:
  - The write was sent before the mapping's mount asked for its lease (`KnownIssueReadOfWriteThatPrecedesTheLeaseDoesNotWaitForHolder`). Waiting for such writes at the grant would make each reader's open wait for other jobs' shares.
  - It reaches no leader, or learns only the size.
  - Its page fault overlaps another client's request for the same page. The invalidation needs the page's lock, so two such faults would wait for each other.
  - Its page fault has delayed an invalidation for 1 s, or the mapping's mount is in a truncation of over 20 ms.
- **Option not built.** Revoking the pages before the write would block page faults until a killed writer's session expires, and `invalidate_inode_pages2_range` would wait for each of those faults.
- **Failed attempt.** Dropping the pages of running page reads too made a `read` wait for up to 29 s for a limited job's page faults, as a second tester showed
  (`test_read_waits_for_limited_jobs_page_fault.py`).
  Dropping the whole range of the read for one differing page did the same (`test_read_of_changed_page_waits_for_page_faults.py`).
