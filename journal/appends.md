# Appends whose client stalls or dies

## Problem

The append lock lasted as long as its holder's session. A process that `SIGTERM` ended during an append blocked the file's other appenders for 20 s. Four open bugs were in the same code:
[LOSS50](bugs/loss50-torn-ring-append.md), [WRONG52](bugs/wrong52-append-inside-file.md), [HANG48](bugs/hang48-append-floor-outlasts-append.md) and half of [HANG13](bugs/hang13-client-without-storage.md).

## Options

| Option | Outcome |
| --- | --- |
| End the session when its connection closes | A proxy, a firewall or a reconnect closes it too. The live client would keep using its `flock` for 16 s |
| A witness on the node reports the process's exit | Real evidence, but see [HANG16](bugs/hang16-dead-writers-holes.md). It also misses dead nodes and pauses |
| The lock is a lease of 2 s of its own | Chosen. An append already had to survive the loss of its lock, so this needs no evidence of death |

The holder renews the lease every 0.5 s while its operation makes progress, which replaced the client's code for yielding the lock. A short append sends no renewal.

## What the loss of the lock needed

Each row is a design that we rejected on paper, and has a test in `locking_test.cc` or `settled_size_test.cc` unless it says otherwise.

| First design | Fault | Now |
| --- | --- | --- |
| Break any lock that is 2.5 s old | `ENOSPC` takes 3 s, so a full disk would leave a reserved range of zeros (no test) | Renewals |
| The timeout is no matter of safety, since all writes are conditional | A size that is read after the loss can be the end of another append's head | The holder checks its lease after the query, or asks the leader. Both use monotonic clocks, and a new leader waits a full timeout |
| Always extend the file to the reserved end | An earlier append that has lost its lock can still take the head, and the range stays as a gap | Such a reservation is *contested*, and keeps the lock for 20 s after its last renewal. After that the gap is [an open bug](bugs/wrong171-contested-reservation-leaves-zeros.md) |
| A write with an offset just takes the lock | It can take the head in the same way | It names its offset, and is refused |
| An expiry cancels the reservation | Every pause of 20 s tears a record (WRONG11) | Only a reader that is about to return its zeros cancels it |
| `fallocate` waits for a round | 20 s behind a dead appender | It writes its last byte, so an append across that byte precedes it or starts again |

A tester and a review found four more faults in the first version:

| Fault | Now |
| --- | --- |
| An append whose call had timed out took a new write sequence, for which a reader's round that had begun did not wait. It then filled zeros that the reader had got | It has its own sequence from its start |
| A contested reservation kept the lock until its session ended, which never happens to a client that reaches the leader | The limit of 20 s. The end of the competitor does not shorten it, because that may have taken the head |
| The last byte of `fallocate` could cross a truncation, and land in the tail of another append | It is written only in the generation of its size query |
| The loss of the lock charged the whole reserved range without a quota check | The reservation is checked and charged up to its last segment. So an append that a quota would cut short now fails whole |

`AppendFaultTest` runs three appenders, a reader and `fallocate` under seeded partitions. No byte may change once it was read, and each acknowledged record must be whole.
From seed 12 on, calls also time out; 200 seeds passed. The test detected these planted bugs:

| Planted bug | Seeds that failed |
| --- | --- |
| The loss of the lock does not extend the file | 2 of 12 |
| A reader cancels no expired reservation | 2 of 12 |
| A small append ignores the loss of its lock | 1 of 12 |
| A call that times out takes a new sequence | 10 of 200, first 21 |
| A contested reservation loses its lock after 2 s | 0 of 12; `ContestedAppendTest` detects it |

## Cost

By the code, not measured: one more metadata read after each round, one more metadata change for a write of unknown flags that spans stripe units, and the append lock for a `fallocate` beside an append.
So that call now waits up to 7 s behind an appender that has lost its storage servers, which makes `history/append_lands_inside_file` take 340 s: each of its 40 partitions ends only after that call.
