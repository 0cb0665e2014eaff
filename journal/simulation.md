# Simulation and fault testing

The replication protocol, the store, the metadata service and the client were written at the same time, and
their unit tests each replace the others. We needed a test of the whole that finds rare interleavings and
replays them. docs/testing.md describes the result; this file records the choices and what was found.

## The checker

Partial overwrites make each 64 KiB unit a register with many cells, and checking that is NP-complete in
general. We use a depth-first search with memoization, pruned by the uniqueness of written data. A test compares
it with an exhaustive search on 10,000 small histories. Generating and checking 200,000 operations of 12 clients
on one unit takes 1.0 s.

The first version reached its limit of 20 million states on 3 of 25,000 seeds. We examined two. A limit counts
as a failure, never as a pass.

| Cause | Change |
| --- | --- |
| Many truncations of unknown outcome: each subset was a state | Skip a state that was reached with a subset of them |
| Many writes of unknown outcome, first seen by the final read: a wrong position failed only there | A read that shows write B inside the range of write A, next to A, gives A the deadline of B |
| With short client timeouts, 3 of 2,500 seeds passed 30,000 states and one took minutes: dozens of pending writes to disjoint ranges | Try only the writes that conflict with the access whose deadline is next. Skipping truncations that no read can see, tried first, had not been enough |

Size is not checked for linearizability, because a size query collects the ends of several objects one by one.
It is checked against lower and upper bounds, and must equal a size that some operation set.

To check durability we search the flushed bytes of the simulated disks for the write's own data at the moment
of the reply. Asking the store would not notice a device that ignores flushes.

## Bugs in the product

| Found by | Symptom | Root cause | Fix |
| --- | --- | --- | --- |
| Trap 6 | An old image served stale data and became the only synced copy | Opening a store appends checkpoint frames, which lifted an old image's log sequence above the one that the leader had seen | Report the sequence of the last record (`Store::GetRecordSequence`) |
| 27 of the first 1,000 seeds | A read across two units returned a length that implied a size the file never had | One piece saw the end of the file, the other a later extension | The client reads again if its pieces contradict each other |
| 1 of 3,000 seeds | Acknowledged writes were lost: an old image in a full restart, then its peer failed before the merge | The highest log sequence was soft state of the leader, so a new leader accepted an image of any age | The map records sequences periodically. A younger image is a stated assumption in docs/guarantees.md |
| 2 of 25,000 | A backfill never finished | A live write hit a damaged index page on the new member and was retried forever; the pass that would replace the object waited for that write to commit | A failed write records the damage and starts the pass |
| 2 of 25,000 | A group stayed unavailable after its good copy returned | A delayed heartbeat of a wiped server made it look like a survivor, so the controller dropped the good copy | Reports are numbered, and a late one is ignored |
| 2 of about 15,000 | A disk stopped writing for good | The store refuses records while a checkpoint is overdue, and the checkpoint's own append was queued behind a refused record of the same job | The store's work goes first in its job's queue |
| Real processes, then 1 of 1,500 seeds | Writes stalled for 5 to 11 s once the log had wrapped | Read-ahead kept its zones pinned until the stream expired after 10 s, so the log could not reuse them | Release a pin once the data is in memory |

The last one cost the most time. Its errors said that admission control had deferred the requests, and we
first changed the fair queue's forecast, which did not help: admission was only reacting to writes that were
stuck in the store. A scripted simulation that wrapped the log did not reproduce it. The random simulation did
as soon as it checked latency after healing and had seeds that fill the log; until then it had accepted any
delay under 60 s.

Seed 8836 at d39147e, 1 of 5,500, lost a write: a disk returned without a write from 0.3 s before its power loss, while its partner was offline. Its
last heartbeat, which would have exposed the image, had gone to a follower, because the timeout of an old call made
`LeaderClient` leave a leader that had answered two later ones. It now ignores such timeouts. A lost heartbeat has the same
effect, which docs/guarantees.md now states; the simulator assumes that a heartbeat that was sent has arrived.

## Mistakes in the tests

- **Duplicates.** One copy of a duplicated write was applied, the other was refused after a truncation, and the
  client wrote again under a new id. No protocol can call a refusal proof of no effect if the transport may
  deliver a call twice. TCP does not. The `Transport` contract now says so, and the simulated network reports
  an unknown outcome for a duplicate that is refused or, as 5 of about 15,000 later seeds showed, deferred by
  admission control. Duplicates are still delivered.
- **Settled too early.** Two members that are marked as synced differ until their epoch is active, so the
  simulator now asks each primary before it destroys a copy. After an old image in a full restart, it injects
  further faults only once the members have merged, which is the assumption above.
- **Work for an administrator.** A disk with both copies of its checkpoint damaged is refused, and a removed
  disk stays unused until it is formatted. The simulator now formats such disks. One damaged block must still
  be survivable.
- **Stalls after lost messages.** The timeout of a replica write grows with each attempt, so a message that is
  lost twice delays a write until 8 s later. Latency now counts from the last timeout of a call from before the
  healing, and its limit fell from 6 s to 4 s.
- **Scrubbing** stopped at the first damaged index page and gave up after five passes (1 of about 13,000 seeds).

## Open points

- A metadata leader that reaches etcd but no storage server or client never steps down. The failover test cuts
  its link to the log too, as a partition of its machine would.
- Random seeds rarely detect a missing read lease (3 of 600), because a cut-off client soon blocks on a write or
  on the metadata servers. Clients with short timeouts, on the server's side of the partition, were added for
  this; it had been 1 of 500. The scripted test detects it every time.

## Runs

The code changed between runs, so a seed means something else in each. A seed takes about 45 ms of CPU time
for 15 s of virtual time, 460 operations and 7 faults.

| Seeds | Failures | Causes |
| --- | --- | --- |
| 1,000 | 27 | Contradictory read length |
| 3,000 | 4 | Duplicate; old image; two refused disks |
| 6,000 | 0 | |
| 25,000 | 6 | Backfill; late heartbeat; removed disk (two each) |
| 25,000 | 3 | The checker's state limit |
| 1,500 and 3,000 | 1 each | Read-ahead's pins |
| over 13,000, stopped | 4 | The latency check; scrubbing |
| over 15,000, stopped | 7 | The store's work behind a record; deferred duplicates |
| 4,400 and 2,500, after the last product fix | 0 and 3 | The checker, under a limit lowered to 30,000 states; all three pass with the last change above |

One later run of seeds 1 to 100,000 on a single version (57.7 million operations) found no violation. Seven seeds had
no verdict: five reached the checker's state limit (6592, 11781, 38015, 86492, 90785), and two the time limit (14828,
which was in the checker when replayed, and 42350). The 540
faults on real processes ran before the fix of the store's queued work.

## Two defects of the checks

Both were found at 3d5f1a2. Neither fix changes the events of its seed.

- **Seed 4501959 with `--move-pressure`** reported a write as durable on one server. On the secondary, the first byte of
  its first word ended one flushed write to the log, and the other seven began the next, at the adjacent address. A
  4 KiB write to another zone lay between them in time, and the check searched the writes concatenated in order of time.
  It now joins only writes to adjacent addresses, which suffices because a checksum block never crosses a zone boundary.
- **Seed 4081709** did not end within 90 s. Its file had about 200 truncations with an unknown outcome, and the unit checker
  tried subsets of them in which a later truncation covers an earlier one that no read has observed. It now skips such
  orders, and the seed passes in 0.7 s of CPU time. The state limit did not end the search, because each state is compared
  with all earlier ones that differ only in their optional truncations.
