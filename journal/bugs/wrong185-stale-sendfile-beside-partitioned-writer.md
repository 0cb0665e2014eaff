# WRONG185: `sendfile` returns old data while the writer is cut off from the metadata servers

- **Symptom.** A mount's `sendfile` returns a value that another mount's acknowledged write replaced 16 to 165 ms earlier. The writer is cut off from the
  metadata servers, and the storage servers follow 1.6 s later. The stale values were number 102 to 244 of writes at intervals of at least 10 ms.
- **Test.** `history/stale_pages_after_staggered_partition`, which was written for [WRONG5](wrong5-no-leader-inference.md) and which CI had never run. At a load average of about 90 on 32 cores,
  its first attempt failed in 3 of 30 runs with its former harness at the start of 0.4.0, and in 3 of 30 with `tests/harness` and a later build. It was not run on an idle machine.
- **A wrong guess** was that the reader's mount dropped its pages too late.
- **With page leases** it showed in none of 32 attempts (two whole runs, at a load average of 70 to 130). Only two of those were first attempts, so that does not show that the cause is gone.
- **Cause,** found by reading. A writer relies on the storage servers' word that there is no leader for 1 s after it has asked. A new leader waits for that, but one that had only been isolated
  granted a contents lease as soon as it heard them again. The script stops its threads just after it has restored the links, so it could see the window only if a loaded machine took long for that.
  With 2 s more, the old build gave 47 stale reads in its first attempt, and the fixed one none in 10 attempts.
- **Fix.** The leader grants no such lease for 1.2 s after an isolation. A writer uses its write lease as evidence only once the silence is long enough for a leader to have noticed it. Test: `WriteSkipsNoNoticeJustAfterTheLeadersIsolation`.
- **A second cause.** The leader dated a shard's last contact from the arrival of its heartbeat, so a delayed heartbeat extended a reader's lease. A heartbeat now repeats the leader's clock from the last reply.
  Test: `DelayedHeartbeatsDoNotExtendTheLeaseOfAReader`.
