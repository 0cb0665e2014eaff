# WRONG23: a write that was read during a failover could vanish with the only full copy

- **Found by** a model reviewer. The manual admitted it, and the simulator's fault avoided it by dropping writes first.
- **Cause.** A new epoch commits every write that its primary has, also one that reached no other disk.
- **Fix.** A member remembers from which version on writes may have been in progress. As the only synced member, it sends such a write, with its
  request entry, to the replacement before a read or a size query shows it (`UncommittedCopier`). Copying all of them before the activation was
  rejected, because a former secondary cannot tell which of up to seconds of writes are in doubt.
- **Tests.** `RestartTest.UnacknowledgedWriteThatWasReadSurvivesTheOnlyFullCopy`. The simulator's fault no longer drops writes if it has a third host.
  With that fault alone and no dropping, 3 of 200 seeds failed before. Afterwards 2 of 1,200 did, both with two hosts.
- **Cost.** The first read of such a write waits for one more write and a retry. Not measured.
- **Remaining.** Without a replacement that has space, the survivor could only refuse reads of data that may be acknowledged. It also forgets the
  version when it restarts, and a write's reply can show the size. A write that only the failed disk had can still appear.
