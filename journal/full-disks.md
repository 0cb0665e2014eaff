# Full disks: members reserve space

## Problem

The primary writes to all members at once, and a write that one member has cannot be withdrawn: it has replaced the
older bytes in that member's index. So a copy that does not fit can only be retried, and the writer waits until someone
deletes a file. The primary knew each member's free space from its last reply, but other primaries fill the same disk.

## Options

| Option | Result |
| --- | --- |
| Each primary counts the writes in flight on its own disk | A writer with 256 MiB in flight on four disks of 128 MiB waited in 5 of 32 runs |
| Also leave 8 MiB free, and limit the bytes in flight to a fraction of the rest | 0 of 24 runs, but no guarantee |
| Undo the write on the members that have it | Not built: the store would keep old extents until the commit, also across a crash |
| Reserve before each write | Not built: one more round trip for every write |
| **Standing credit** | Chosen |

Each member keeps a ledger with one reservation for each group, and grants a quarter of its free space, divided by its
group count, in advance. The primary renews the credit when half is used, and returns any excess when a lease reply
shows a lower standing credit. Below 1 MiB the standing credit is zero. `ENOSPC` means that a member's free space is less than
the write; space that is only reserved gives a retryable error. Waiting for it instead could deadlock two groups that
each hold the last bytes of one disk.

`main-job-small` gives 420 MiB/s in virtual time with the reservations, as on real processes before them.

## Filling a cluster

`FillTest` fills five disks of 64 to 256 MiB with a checkpoint and a narrow job. We swept 1 to 100 ranks and writes of 47 kB to 2.5 MB.
The first `ENOSPC` came early for two reasons: the rest of a half-written stripe unit could neither move nor fit in the reserve, and
space was left on the last disk, which has no partner.

| Cases below 95% full; the worst | One narrow rank (36 cases) | 4 and 16 narrow ranks (72) |
| --- | --- | --- |
| Before | 7; 84.9% | |
| Members keep the remainders of partly written units | 1; 94.4% | |
| Weights follow scarce space without tolerance | 0; 95.4% | 4; 59.1% |
| **Both** | 0; 97.2% | 0; 97.6% |

Two first versions failed. Letting the remainders share the reserve left no room for the growth of the index. Subtracting them from the reported
free space made the leader answer `ENOSPC` at 94%, before they were written or abandoned; it now answers with a retryable error.
Moving half a unit would need no accounting, but a write within one unit would no longer be atomic.

## Not covered

A retried write that reaches a member which joined after its first attempt is not
reserved, and the growth of the index only [for small writes](bugs/hang15-index-growth.md). They use the store's reserve of 1/64 of the disk.
