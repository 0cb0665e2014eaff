# HANG49: etcd lost its quorum if the second member was killed as it joined

Found by a model tester.

**How it showed.** After `metadata accept-loss`, the second member was killed just after its addition and restarted with the third. There was no leader after 45 s.

**Cause.** The addition takes the quorum of the single member until the new one starts. Only the launcher's memory [recorded the addition](etcd-addition-without-a-reply.md), so the next launcher waited for a quorum.

**Fix.** The launcher first writes the peer's address to the file `addition` in its directory. A launcher without a log starts its member if that peer lists it as unstarted. One with a log removes the file.

**Tests.** `test_second_member_joins_although_the_reply_to_its_addition_is_lost[True]` and `operator/etcd_stops_if_returning_member_is_killed`.

**Cost.** One small file.

A restart of the first member in that interval is [HANG53](hang53-first-member-restarts-during-a-join.md).
