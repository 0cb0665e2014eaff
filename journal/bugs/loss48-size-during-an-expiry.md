# LOSS48: around the end of a lease, `stat` returned a size that the kernel lacked

- **Found by** a model tester, with elections, partitions and `remount`. A store below that size was lost although `msync` succeeded, and a load gave `SIGBUS`.
- **Cause.** The fix of [WRONG48](wrong48-reported-size-precedes-kernel-size.md) did not wait without a lease, but the kernel keeps the old size until the agent has handled the expiry.
- **Fix.** `stat` and `read` wait for the agent then, also if the lease ends during their refresh.
- **Test.** `test_kernel_has_size_that_stat_has_shown_during_lease_expiry`. With elections, the tester's scripts lost 0 of 3,795 stores, and had no `SIGBUS` in 16,970 loads.
- **Cost.** That wait, of about 0.3 s at most while the agent runs. No attempt failed.
