# WRONG701: permission checks use an old mode during a truncation

**Found by** a model tester. While a node kept truncating a file that it did not have open, about 4% of its `open` and `access` calls used the mode from before another node's `chmod`.

**Cause.** The kernel discards the reply to a getattr if the inode has changed since the request, and then checks its old mode. The truncation's reply is such a change, and
WRONG410's raise of the size can be one. Their shares were not measured. Only open files had the agent's setattr, whose reply is always applied.

**Fix.** A getattr of a closed file that overlaps a truncation waits for that setattr too, unless all replies so far have had the same permissions.

**Test.** `mount/truncation_keeps_old_mode`: 76 wrong results in 1,672 before, and none in 3,060 after.

**Cost.** Such a `stat` can wait up to 1 s for the truncation.

**Open.** As for an open file, the old mode can still be used if the truncation takes over 1 s.
