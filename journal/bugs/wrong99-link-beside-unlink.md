# WRONG99: `link` gave `ENOENT` while the node removed another name of the file

- **Found by** a model tester. Three processes of one mount linked a shared file and removed their links, and 0.6 to 2% of the calls failed.
- **Cause.** A lookup or `getattr` gave the kernel the new link count of 1 before the removal had returned. `fuse_entry_unlinked` then made it 0, as in [WRONG95](wrong95-link-gives-enoent.md).
- **Fix.** From the request to remove one of several names until its thread has applied the reply, a lookup adds one to the count. A `getattr` returns the real count, and the kernel discards it.
- **Test.** The tester's `test_link_beside_unlink_gives_enoent.py`, which CI runs.
- **Cost.** One read of /proc for each such removal. `statx` with `AT_STATX_DONT_SYNC` can show the old count until the next lookup.
  That breaks no promise: statx(2) defines the result of that flag as cached and approximate, and `stat` gives the real count.
- **Failed attempt.** Correcting only a count of 1 left 20 errors in 2,456 calls, because a second removal can follow with no lookup in between.
