# WRONG708: an overwrite on a full disk gave `ENOSPC` while its group's other server was down

- **Found by** a model tester, on a cluster that was 75% free, after a kill and during a maintenance.
- **Cause.** Only a group with two full copies moves off a full disk, and the copy to a replacement is deferred for 15 s, or for the whole maintenance. The primary took 2 s without a move for a final refusal.
- **Fix.** Since the fix of WRONG614 the leader decides whether a refusal is final, so the write waited for the deferral. A report of a full member now ends that.
- **Test.** `history/test_failover_gives_false_enospc.py`, also with `--maintenance`, and `MembershipControllerTest.FullSurvivorEndsTheDeferralAndIsReplaced`.
- **Cost.** Such a group is copied although its member may return.
