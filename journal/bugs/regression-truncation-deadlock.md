# Regression: truncations on two mounts beside a mapping blocked the file permanently

- **Found by** a model tester, in the unreleased fix of WRONG10. A page fault and an `ftruncate` survived SIGKILL.
- **Cause.** If the lease ended during the probe of a smaller size, the step went on to wait for an invalidation. That waited for a page read, which waited for the next step.
- **Fix.** The step ends if it has no lease; the expiry drops the pages.
- **Test.** `test_page_fault_ends_after_lease_has_expired_during_truncation` in `test_mount_data_races.py`.
- **Still open,** as in the last release: the kernel holds back write-backs during a truncation, so two truncating mounts with dirty pages wait for each other until their
  leases expire. In a tight loop of both, one call waited up to 12.8 s on a heavily loaded machine.
