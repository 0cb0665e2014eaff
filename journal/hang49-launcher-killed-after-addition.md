# HANG49: etcd lost its quorum if the second member was killed as it joined

Found by a model tester.

**How it showed.** After `metadata accept-loss`, the second member was killed just after its addition and restarted with the third. There was no leader after 45 s.

**Cause.** The addition takes the quorum of the single member until the new one starts. Only the launcher's memory [recorded the addition](etcd-addition-without-a-reply.md), so the next launcher waited for a quorum.

**Fix.** The launcher first writes the peer's address to the file `addition` in its directory. A launcher without a log starts its member if that peer lists it as unstarted. One with a log removes the file.

**Tests.** `test_second_member_joins_although_the_reply_to_its_addition_is_lost[True]` and `operator/etcd_stops_if_returning_member_is_killed`.

**Cost.** One small file.

**What remains** (read, not run). If the first member restarts in that interval too, it does not list the members, and the operator must repeat `accept-loss`.
