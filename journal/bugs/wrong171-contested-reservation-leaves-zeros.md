# WRONG171: two stalled appends leave a run of zeros

Open. Found by a model tester, also in the previous release.

**How it shows.** A small append stalls and loses the append lock. A large one reserves a range at the same offset, and stalls for over 20 s. The small one then lands, and the large one starts again
at the new end. Both succeed and are whole, but the rest of the first reserved range stays in the file as zeros.

**Cause.** When a [reservation](../appends.md) loses its lock, the leader does not know whether its head is stored. It extends the file, because the next append could otherwise start between the head and the tail.
If the competing append has taken the head or takes it later, nobody fills the range.

**Options.** None was tried.

| Option | Objection |
| --- | --- |
| Do not extend the file for a contested reservation | Tears the record if its head is stored |
| Keep the lock until the holder has decided | Blocks all appenders without a limit, as the first version did |
| The competitor's unlock reports its offset and generation, which cancels a reservation that starts there | Needs new fields in two requests. Covers only a competitor that lands within the 20 s |
| Limit the age of a head's write by the lease, as by the session now, so that no competitor exists | 2 s leaves little room for the estimate of the server's clock |

**Test.** `ContestedAppendTest.KnownIssueReservationThatOutlastsASessionLeavesAGap`, an expected failure.
