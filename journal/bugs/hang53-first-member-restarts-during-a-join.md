# HANG53: etcd had no quorum if the first member restarted while the second joined

Suspected by a model developer in [HANG49](hang49-launcher-killed-after-addition.md), and reproduced by another.

**How it showed.** After `metadata accept-loss`, all members restarted between the addition of the second and its start. There was no leader after 60 s.

**Cause.** The first member needs the second for a quorum, and a restarted etcd answers no client before its first quorum. The second launcher waited for its list of members.

**Fix.** If the peer in the file `addition` listens but lists no members, the launcher tries to join it. etcd compares the members through the peer port, and creates a log only if the addition has taken effect.

**Test.** `test_second_member_joins_although_the_first_restarts_after_the_addition`.

**Cost.** One more start of etcd in that case.

If no other member with a log is up, the first member waits as after any restart without a majority, and `status` asks for `accept-loss` again.
`test_only_member_restarts_before_another_has_joined` is the expected failure for that. No fix was tried.

Rejected, on paper: the launcher [knows](hang86-old-log-counts-towards-the-majority.md) when its log is a cluster of one, and could start. But a disk image from that time looks the same after the others have joined,
so one rollback beside two stopped hosts would lose every later change without an operator's consent.
