# LOSS42: an io_uring write got the append flag of another write

- **Found by** a model tester, in the unreleased fix of the false `EAGAIN` (WRONG20). With registered files, appends overwrote each other and an overwrite was appended.
- **Cause.** The mount took the flags from any submission entry with the request's range and data. An entry of a registered file has no inode to compare, an unreadable
  buffer counted as equal, and the request's own entry could be missing: reused, or with a file position that /proc does not show.
- **Fix.** The entries count only if no queue of the process has wrapped around, all that can include the range are of one kind, and one has the request's
  inode and readable, equal data. Otherwise the write succeeds only if its range is empty, and fails with `EAGAIN` if not. Before that reply the mount forgets the
  earlier sizes of the file and makes the size unbounded if it can, so the repetition is unambiguous.
- **Tests.** The two named `test_ring_overwrite_ignores_append` in `test_mount_asynchronous_io.py`. The tester's scripts lose nothing.
- **Cost.** The `EAGAIN` is back for registered files and wrapped queues, usually once for a descriptor, if another client has just written at the end of the file.
  io_uring repeats the write by itself only with `O_DIRECT`. In the tester's script, where three mounts make their first append at once, two of them get it.
- **Limit.** The mount assumes that a program uses its entries in order, as liburing does, or reuses one only after its completion.
- **Option not built.** The ring's fdinfo lists the registered files, but only by name, and needs a lock that a submitting thread holds during its request.
