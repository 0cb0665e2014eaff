# LOSS47: a store into bytes that `read` had just returned was lost

- **Found by** a model tester. One mount set a flag with `pwrite`. Another saw it with `pread`, cleared it through a mapping and called `msync`. The flag stayed set in 170 of 300 rounds.
  Stores into the new bytes of a growing file were lost too.
- **Cause.** A read shows a write before the mount has had its notice. The kernel then still has the old page, against which the store is no change, or the old size, at which it cuts the write-back.
- **Fix.** If the file is open for reading and writing on the mount, such a read waits until the kernel has the size, and drops the pages that differ from its data. A running page read that differs is fetched again.
- **Tests.** `test_store_after_read_of_running_overwrite_is_kept` and `test_kernel_has_size_that_read_has_shown`. The tester's two scripts lost 0 of 300 and 0 of 2,355 stores.
- **Cost.** Such a read waits for one refresh or invalidation, and beside another writer it is compared with the mapped pages. Not measured.
- **Final fix.** A program could still learn of the running write through a third client or the writer's mount. [Page leases](../page-leases.md) drop the pages before the data is sent, and
  replace the comparison above (`test_store_after_read_on_third_mount_is_kept`, `test_store_after_read_on_writing_mount_is_kept`, `tests/mount_model`).
- **Failed attempt (ba70e09, undone).** Storage servers marked unannounced writes for 5 to 10 s, and a read of one made the writing mounts drop those pages first. The test passed.
  But a model tester showed that a mere reader then caused [LOSS8](loss8-read-into-mapping.md) in 377 of 512 rounds (`mount/read_into_mapping_beside_reader`).
  Reads also took 3 s beside a mapping's writer, whose forced write-backs renewed the mark (`mount/reader_slows_mapped_writer`), beside a limited job, or without a leader.
  A follow-up that spared a file's only writer still lost data in 10 of 17 rounds if the reader had opened the file with `O_RDWR`.
- **Failed attempt.** Dropping the pages of running page reads too made a `read` wait for up to 29 s for a limited job's page faults, as a second tester showed
  (`test_read_waits_for_limited_jobs_page_fault.py`).
  Dropping the whole range of the read for one differing page did the same (`test_read_of_changed_page_waits_for_page_faults.py`).
