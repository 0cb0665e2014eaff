# WRONG64: after `munmap`, another mount's mapping showed the old byte

- **Found by** a model tester, while a third mount wrote another page. The store was durable, and `read` showed it.
- **Cause.** While an invalidation waited for a write-back, the mount answered that write-back before its announcement, because two such mounts would otherwise wait for each other.
  `msync` and `close` then wait in a request of their own, but `munmap` sends none.
- **Fix.** Such a write-back now sends a `DropPagesRequest`, and is answered once the other mounts have dropped the pages of its range. They do that beside their other work, so it waits for none of their other pages.
- **Tests.** `test_munmap_beside_remote_write_waits_for_other_mapping`. The tester's `test_munmap_leaves_stale_mapping.py` had 0 stale loads in 2,296.
- **Cost.** One more round trip through the leader for each write-back that an invalidation forces; not measured.
- **Still open: two mounts that write the same page back at once.** One of them is answered early (`test_munmaps_of_one_page_on_two_mounts_wait_for_third_mapping`, expected to fail).
  In Linux 6.12.124, `fuse_vma_close` and `invalidate_inode_pages2_range` (through `fuse_launder_folio`) wait for the same reply. So one `munmap` returns before the other mount's page can be gone.
  A mount also answers early once another mount's request has waited 0.2 s for it, because `fuse_set_nowrite` can make a write-back wait for that of another page.
  So does one whose own request has waited 1 s. A mount acknowledges such a request after 40 ms of its own truncation, which may wait for the sender.
- **Failed attempt.** Without the limit of 1 s, a partition of one mount made the leases of the others expire.
