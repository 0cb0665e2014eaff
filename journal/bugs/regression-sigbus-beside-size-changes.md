# Regression: SIGBUS on a mapped byte below every size of the file

Found by a model tester, in the unreleased fixes of WRONG3 and WRONG4, which fail a read of the last page with `EIO` in two states. Concurrent truncations reached both without a fault.

| Cause | Fix |
| --- | --- |
| A local truncation or `fallocate` waited for a page read after its reply, so the kernel ignored all probes and the size counted as unapplied | A page fault gets its data; only a splice can return zeros past the size |
| The delay before the next probe doubled with each earlier one, so a blocked probe was followed after up to 2 s | Only probes that are still running double it |
| A probe waited for a dirty page that an invalidation had locked, whose write-back waited for a local truncation, which waited for the probe | The invalidation starts after the probes |

- **Test.** The tester's `test_size_changes_give_sigbus.py`, a race of 45 s. It failed 3 of 3 runs before, and 2 of 4 with `--fallocate`; it passed 2 of 2 and 6 of 6 afterwards.
- **Still open.** A fault still fails if an old probe waits for that very page for 0.5 s, or if the mount may not trace the process. With both mounts truncating and storing,
  `sendfile` can fail with `EIO`. A `sendfile` beside such a fault can see zeros past the end of the file until the size is applied.
