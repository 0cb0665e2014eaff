# WRONG410: `stat` gave an old size during the node's own truncation

- **Found by** a model tester, on Linux 7.3. While `truncate` ran on a file that the node did not have open, 13 to 26 of 125 calls of `stat` missed another client's acknowledged write.
  A file that was open only for appending had the same fault.
- **Cause** (measured; the source was not available). During a truncation, this kernel limits the size that `stat` returns to its own. Only a `KernelFile` with an exact or unbounded size kept that large enough.
- **Fix.** During a truncation of any other file, the mount raises the kernel's size before it answers a `getattr`. The kernel's limit starts before the mount gets the `setattr`, so the mount
  provokes an earlier request under the same lock: [the removal of capabilities](wrong73-ftruncate-outside-pid-namespace.md). That one also raises the size for a reply that is still in flight.
- **Tests.** `mount/stat_misses_write_beside_truncation`, also with `--appender`, and `mount/size_of_closed_file_goes_back_during_truncation` failed before.
- **Cost.** Two more kernel requests for a truncation of such a file, and one for its `chown`. Not timed.
- **Failed attempt.** Making the kernel discard the reply changed nothing, because the limit applies first.
- **Rejected.** Raising the size before every such reply needs no tracking. But the kernel then discards the reply, and a permission check would use the mode from before another node's `chmod`.
- **Not covered,** from the code: if the file's last writer closes it between the truncation's check of capabilities and its `setattr`, the mount learns of the truncation only from that `setattr`.
