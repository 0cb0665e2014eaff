# LOSS19: an etcd member that missed a restore overrode it

**Found by** a model tester. A host that was off during the restore booted, and all members then held the old log.

**Cause.** A second bootstrap yields the same cluster and member ids. The launcher ran a trial with the old log, whose higher Raft
term won.

**Fix.** Beside a quorum with another log id, the launcher replaces the member without starting it. Without a quorum, such a
member neither starts nor counts towards a majority, and all wait if no log id has one.

**Test.** `test_member_that_missed_a_restore_is_replaced_without_a_trial`, `LogFromBeforeARestoreNeitherStartsNorVotes`.

**Cost.** A start with two logs and no majority waits for another host.

**What remains.** An etcd process that keeps running behind a partition throughout the restore passes no launcher. The disks
refuse its metadata, but the changes to names since the restore can be lost. A token for each bootstrap would end this, but the
members have no channel to agree on one. `test_member_that_is_paused_through_a_restore_does_not_undo_it` is expected to fail: once the paused member
resumes, no member answers, and the cluster was still unavailable 40 s later.
