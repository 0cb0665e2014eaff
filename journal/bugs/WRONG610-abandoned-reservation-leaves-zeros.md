# WRONG610: zeros stay between appended records (partly fixed)

**Found by** a model tester: `test_abandoned_reservation_leaves_zeros.py` and `test_stalled_append_leaves_zeros_after_enospc.py`.

**Cause.** An append that crosses a 64 KiB boundary is several writes, so it [reserves its range](../appends.md). When it lost its lock or session, the leader extended the file to the reserved end.
The range stayed unfilled if the appender died, got `ENOSPC`, or found that a `pwrite` had taken its head.

**Fix.** Such a reservation is now *tentative*, and does not extend the file. The next append sends the file's size to the leader, which tells what has become of the reservation:

| The size | Meaning | The next append |
| --- | --- | --- |
| Is not past its start | Nothing is stored | Takes the same offset. Both heads are conditional, so one wins, and the other append starts again. The winner's report cancels the loser's reservation |
| Is a multiple of 64 KiB inside it | A part is stored | Follows the reserved end. The file grows only if that append stores data |
| Is elsewhere inside it | A plain write has taken the range | Follows that write |
| Covers its end | It is complete, or lies in a hole | Follows the size |

**Tests.** The scripts, `AbandonedReservationTest`, `ExpiredAppendPrecedesATruncationIntoItsTail` and `AppendFaultTest`, which passed 400 seeds. Three tests of readers needed a range of zeros, which they now get from a second append.
`SilentAppenderDelaysOthersByLessThanThreeSeconds` expects the other order of the two records if no head was stored.

**Cost.** An append sends the same requests as before. Beside a tentative reservation it sends up to three more to the leader, and keeps the lock for 20 s if it stalls too.

**What remains.** Zeros stay if a later append has followed a partly stored record, whose appender then dies, runs out of space or stays away until a reader has got the zeros. They also stay if `fallocate` or a write of
unknown flags comes first, since those still extend the file, or if a `pwrite` or a dead competitor leaves a size that looks like a stored part. No choice of the leader avoids the first case:

| Choice once a part is stored | Result | Evidence |
| --- | --- | --- |
| Append after the range | Zeros, if the appender does not finish | `test_partly_stored_append_leaves_zeros.py` |
| Append after the stored bytes | Tears the record of an appender that resumes | 2 of 12 seeds of `AppendFaultTest`, in [appends.md](../appends.md) |
| Wait for the appender | One paused client blocks all appenders without a limit | The first version of the lock |
| Truncate to the start of the range | Changes bytes that were read, and deletes an acknowledged `pwrite` in the range | By the code; not run |

So the rest of the record must be with a server before its head is stored, either staged on the disks or sent to the leader, and someone else must complete it. That doubles the traffic of each large append. It has not been attempted.

**What a model tester then found.** The leader takes any size inside a reservation that is a multiple of 64 KiB for that append's own data. So zeros also stay if another write ends there (`displaced_reservation_leaves_zeros`).
No fix was tried. The leader would have to ask the disk who wrote the head.
