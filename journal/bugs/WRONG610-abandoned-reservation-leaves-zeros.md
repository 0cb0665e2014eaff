# WRONG610: zeros stay between appended records (open)

**Found by** a model tester: `test_abandoned_reservation_leaves_zeros.py` and `test_stalled_append_leaves_zeros_after_enospc.py`.

**Cause.** An append that crosses a 64 KiB boundary is several writes, so it [reserves its range](../appends.md). If it stalls, later appends are acknowledged after that range.
The range stays unfilled if the appender dies, gets `ENOSPC`, or finds that a `pwrite` has taken its head.

**Why the leader cannot decide.** When the lock expires, a paused appender looks like a dead one, only its client has the rest of the record, and readers may have seen the head.
An acknowledged later record cannot move. Each choice breaks a promise:

| Choice at the expiry | Result | Evidence |
| --- | --- | --- |
| Append after the range | Zeros, if the appender does not finish | The scripts |
| Append after the stored bytes | Tears the record of an appender that resumes | 2 of 12 seeds of `AppendFaultTest`, in [appends.md](../appends.md) |
| Wait for the appender | One paused client blocks all appenders without a limit | The first version of the lock |
| Truncate to the start of the range | Changes bytes that were read. Deletes an acknowledged `pwrite` in the range, and an acknowledged record whose unlock was lost | By the code; not run |
| Fill the range around the `pwrite` | Covers one case. Loses the head of a record if that write was an [append with unknown flags](loss50-torn-ring-append.md) | By the code; not run |

**What a fix needs.** The record must be durable and invisible before it gets an offset: the client stages it on the storage servers, which also takes its space, and the leader then assigns the offset and completes the copy if the client stalls.
That doubles the writes of each large append, and needs new storage records and their reclaim. It has not been attempted, so the table shows only that the present protocol has no fix.
