# WRONG23: a write that was read during a failover could vanish with the only full copy

- **Found by** a model reviewer. The manual admitted it, and the simulator's fault avoided it by dropping writes first.
- **Cause.** A new epoch commits every write that its primary has, also one that reached no other disk.
- **Fix.** A member remembers from which version on writes may have been in progress. As the only synced member, it sends such a write, with its
  request entry, to the replacement before a read or a size query shows it (`UncommittedCopier`). Copying all of them before the activation was
  rejected, because a former secondary cannot tell which of up to seconds of writes are in doubt.
- **Tests.** `RestartTest.UnacknowledgedWriteThatWasReadSurvivesTheOnlyFullCopy`. The simulator's fault no longer drops writes if it has a third host.
  With that fault alone and no dropping, 3 of 200 seeds failed before. Afterwards 2 of 1,200 did, both with two hosts.
- **Cost.** The first read of such a write waits for one more write and a retry. Not measured.
- **Remaining.** Without a replacement that has space, the survivor could only refuse reads of data that may be acknowledged. A
  write's reply can show the size. A write that only the failed disk had can still appear.

A model tester found a regression: a server that returned behind a path that drops large packets blocked reads of acknowledged data for ever. Every
write since the first failover counted as in doubt, and an unanswered copy did not count against the link. The member now keeps one sequence for each
epoch, and an unanswered copy makes the lease requests large, which suspends that server. Reads of the writes that were in doubt at the failover still
wait for that: 14 s in one run. Test: `test_returned_server_with_small_mtu_blocks_reads.py`.

A survivor that restarted forgot which writes were in doubt. It then treated all as in doubt until the backfill ended, which caused [HANG40](hang40-hung-replacement.md).
The test has that case.

**Failed attempt for two failure domains.** A survivor without a replacement refused the reads of writes in doubt, and the simulator's fault no longer dropped writes. But after
one crash of a primary, a write that it had just acknowledged was unreadable until it returned. A secondary cannot tell such a write from one that the primary lacks, and the
write has already replaced the older data in its index. So it must either serve the write from one copy, or break the promise that reads continue with one domain. The attempt was undone.
A further commit round would tell the secondary which writes were acknowledged, but the older data would still be gone, so reads of that range would still wait.

**The simulator's fault with two hosts** no longer skips the loss if the replicas differ. In that case, and in half of the others, writes stay in progress during the failover, and reads
and size queries are dropped until the loss instead. 2,000 seeds pass. Only a read of such a write before the loss remains excluded, which is this bug.

**Second failed attempt.** Only a surviving primary refused such reads, since it knows which writes it has not acknowledged. But after one crash of the secondary, the acknowledged
data below the interrupted overwrite was unreadable until that server returned: the first read of the expected failure got no reply. That needs one fault and this bug needs two, so it was undone.

**No fix keeps the other promises.** Consider what each of the two members would answer if the other stopped now. Before a write both answer the old data, and after its acknowledgement both
answer the new. Each step changes only one member, so in some state they answer differently, whatever the order of the steps and whatever old data they keep. If the one with the old answer then stops,
and the other is read and destroyed, the write vanishes. Only a wait, which the promise that reads continue excludes, or a third copy of the data avoids that.
