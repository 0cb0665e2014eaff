# WRONG64: after `munmap`, another mount's mapping can show the old byte

- **Found by** a model tester, while a third mount wrote another page. The store is durable, and `read` shows it.
- **Cause.** While an invalidation waits for a write-back, the mount answers that write-back before its announcement, because two such mounts would otherwise wait for each other.
  `msync` and `close` then wait in a request of their own, but `munmap` sends none.
- **Failed attempt (ba70e09, undone).** The write-back's reply releases both `munmap` and the invalidation. It was made to wait only until other mounts had dropped its own pages, which left 0 stale loads in 2,296.
  That needed the request whose regressions are under [LOSS47](loss47-store-after-read.md).
- **Fix.** Under [page leases](../page-leases.md) no other mount has a page while one is dirty.
- **Test.** `test_munmap_leaves_stale_mapping.py`: 0 stale loads in 2,294.
