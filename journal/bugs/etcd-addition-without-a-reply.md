# A lost reply to `member add` stopped etcd after an accepted loss

**Found by** a model developer. In one run of the script of WRONG50 on an overloaded machine, etcd had no quorum after the other hosts had returned. That run left no logs, so this cause is inferred; the test shows it.

**Cause.** After `metadata accept-loss`, etcd has one member, and the addition of a second takes its quorum until that one starts. If `etcdctl` timed out although the addition took effect, the launcher waited for a quorum to repeat it.

**Fix.** That launcher keeps listing the members, and starts its own once it appears.

**Test.** `test_second_member_joins_although_the_reply_to_its_addition_is_lost`.

**Cost.** None.

A launcher that is killed between the addition and its start is [HANG49](hang49-launcher-killed-after-addition.md).
