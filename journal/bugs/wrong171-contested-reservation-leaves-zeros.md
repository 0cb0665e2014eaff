# WRONG171: two stalled appends leave a run of zeros

Found by a model tester, also in the previous release.

**How it shows.** A small append stalls and loses the append lock. A large one reserves a range at the same offset, and stalls for over 20 s. The small one then lands, and the large one starts again
at the new end. Both succeed and are whole, but the rest of the first reserved range stays in the file as zeros.

**Cause.** When a [reservation](../appends.md) loses its lock, the leader does not know whether its head is stored. It extends the file, because the next append could otherwise start between the head and the tail.
If the competing append has taken the head or takes it later, nobody fills the range.

**Options.** The last one was built.

| Option | Objection |
| --- | --- |
| Do not extend the file for a contested reservation | Tears the record if its head is stored |
| Keep the lock until the holder has decided | Blocks all appenders without a limit, as the first version did |
| The competitor's unlock reports its offset and generation, which cancels a reservation that starts there | Needs new fields in two requests. Covers only a competitor that lands within the 20 s |
| Limit the age of a head's write by the lease, as by the session now, so that no competitor exists | 2 s leaves little room for the estimate of the server's clock |

**Fix.** Send times are now [on monotonic clocks](wrong22-late-pieces.md), and exact to a round trip. An append without a reservation is accepted only during its lease on the lock, and is withdrawn after that.
A write that was accepted in time can still wait in a queue, unseen by a size query. So the shard reports the ends of the appends that it has not answered, and an append reserves its range only once there is none past the size.
An append whose lease has ended takes a reservation for its next attempt, or a link with over 1.6 s of queue would never let it finish.
A first version ignored the renewals of the lock, so an append that timed out no longer kept its range.

**Tests.** `ReservationThatOutlastsASessionLeavesNoGap`, which was the expected failure, and `ReservationWaitsForAnAcceptedAppend`.

**Cost.** A small append that is not accepted within about 7 s takes the lock again, so each takes that long on a link with over 1.6 s of queue. If its client dies just after that, it leaves zeros, as a large one does.

**Not covered.** A write with [unknown flags](loss50-torn-ring-append.md) must not wait for a leader, so it has no such limit. Like a `pwrite` at the end of the file, it can still take the head of a reservation.
