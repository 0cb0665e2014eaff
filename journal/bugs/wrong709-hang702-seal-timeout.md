# WRONG709, HANG702: no segment left a disk whose commits took over 0.5 s

- **Found by** a model tester. Writers stayed on a disk that was 35 times slower (HANG702). If it was also full, they got `ENOSPC` on a nearly empty cluster (WRONG709).
- **Cause.** A seal had a fixed timeout of 0.5 s. Each attempt takes a new generation and needs a new commit, so none succeeded. The client counted the refusals until it gave up.
- **Fix.** The timeout is three times the last seal's latency on the group's disks, from 0.5 s to 1 minute. A refusal in a new generation does not count towards the client's limit.
- **Test.** `history/test_slow_disk_gives_false_enospc.py`, `history/test_segments_stay_on_very_slow_disk.py`, and `MoveTest.SegmentLeavesFullServersWhoseSealsAreSlow`.
- **Cost.** The other objects of the same move wait for the slow seal.
