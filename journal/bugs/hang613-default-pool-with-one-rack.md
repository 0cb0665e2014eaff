# HANG613: no file could be written while the default pool had one rack (fixed)

- **Found by** a model tester, who renamed a pool one server at a time.
- **Cause.** The default was the first pool with any active disk.
- **Fix.** Among the pools of one kind, it is the first whose active disks span two failure domains.
  Disks that are down count, so that a restart does not change the default. If too few are up, placement adds the other pools of that kind.
- **Limit.** Migration still waits for the default pool.
- **Tests.** `PoolsTest.PoolWithOneFailureDomainYieldsToOneWithTwo` and `dependencies/default_pool_with_one_rack_refuses_writes`, also with `--dead-disk`.
