# LOSS19: an etcd member that missed a restore overrode it

**Found by** a model tester. A host that was off during the restore booted, and all members then held the old log.

**Cause.** A second bootstrap yields the same cluster and member ids. The launcher ran a trial with the old log, whose higher Raft
term won.

**Fix.** Beside a quorum with another log id, the launcher replaces the member without starting it. Without a quorum, such a
member neither starts nor counts towards a majority, and all wait if no log id has one.

**Test.** `test_member_that_missed_a_restore_is_replaced_without_a_trial`, `LogFromBeforeARestoreNeitherStartsNorVotes`.

**Cost.** A start with two logs and no majority waits for another host.

**A member that keeps running.** A process that was paused or cut off throughout the restore passed no launcher, and its return stopped the metadata.
`metadata restore` now removes each member that does not answer for 10 s, and etcd refuses every message from a removed id. That cannot cover a member with the id
of an earlier replacement, which the new cluster does not know. So the first line of the bootstrap file is part of the cluster token, and the manual's procedure writes a new one.
Test: `test_member_that_is_paused_through_a_restore_does_not_undo_it`, for both. It costs 10 s with an absent member, which must be restarted.

**A bootstrap without a token.** A replaced member that was paused as etcd's leader still stopped the restored cluster. `metadata restore` now recognises the
member ids of a bootstrap without a token, and fails unless the absent member's host refuses connections to its peer port, which means that it will pass the launcher.
The same test checks the refusal. With a host that is off, the restore thus needs the manual's token.

**A firewall, or a repeated token.** A firewall that rejects connections made a running member look stopped. Without a token, `metadata restore` now fails for any absent member,
so the original script now writes a token, as the manual does. And a launcher records its tokens beside its directory and refuses to repeat one.
Tests: `test_replaced_member_behind_a_firewall_does_not_undo_a_restore_without_a_token`, `test_repeated_token_is_refused`. A bootstrap that has failed needs a new token too.

**Reinstalled hosts** have no such record, so they accept the old token, and members cannot agree on a fresh cluster id before they run. The old member won by its Raft term.
A bootstrap with a token now runs etcd until it has a log, and raises the term there to the wall time in milliseconds, above any term of an earlier cluster.
Test: `test_replaced_member_does_not_undo_a_restore_that_repeats_its_token`. It replaces an expected failure that asked for a refusal.
It costs one more start of etcd, and needs a right clock, as the restore does.
