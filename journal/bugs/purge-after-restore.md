# LOSS28: `purge` removed a file that was written just before a restore

**Found by** a model tester. `--unused-for` saw only the times in the backup.

**Cause.** A restore keeps newer data, but kept the old times.

**Fix.** It sets the change time of every file with data. The modification time stays, so `rsync` misses an overwrite of equal
size.

**Test.** `FileWithDataCountsAsChanged`.

**Cost.** The age of those files starts again for `--unused-for`.
