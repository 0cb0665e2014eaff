# LOSS320: an extension beside mapped stores zeroes acknowledged data

- **Found by** a model tester, on Linux 7.3 and without a fault.
- **Cause.** After the reply to a `fallocate` or an upward truncation, the kernel clears the cached bytes from its old size to the new one. It can first wait for a read of the last page,
  which the mount answers with what another client has since written there. The next write-back sends the zeros as changes. This is inferred from the behaviour and the fix; the source of 7.3 was not read.
- **Fix.** `RaiseSizeBeforeReply` gives the kernel the new size by notification before the reply, so the range is empty.
- **Tests.** `test_extension_beside_stores_keeps_writes_of_other_mount` is a short race. With 200 slots it failed before for `fallocate` and `ftruncate`. With 60 it passed for `pwrite`, whose path is unchanged.
  `test_mapped_stores_lose_acknowledged_writes.py` lost 23 and 17 slots in two runs before, and none in three runs afterwards. `tests/mount_model` does not model this clearing.
- **Cost.** One notification for each such call while the size is exact (not measured). It caused [WRONG321](wrong321-store-past-end-survives-truncation.md).
