# LOSS23: a block-level rollback of a metadata host goes unnoticed

**Found by** a model reviewer. The manual lists it as a limit.

**Cause.** Host 2 is off, hosts 0 and 1 commit a change, host 0 dies, and host 1 is rolled back below its file system. Hosts 1 and
2 then hold exactly the bytes that they would hold after a power loss before that change, with host 0 dead.

**Fix.** Those hosts cannot tell the two cases apart, so the disks are further witnesses. While a metadata server is down, heartbeat replies carry the
log's position, and each disk stores it once a second. After a full stop, two of three members start only once half of the storage servers, or three, have
reported their disks, and only if a member has every entry that a disk knows of. Otherwise they wait for the third host or `metadata accept-loss`.
Waiting for all three hosts was rejected, because a power loss with a dead host must need no operator.

**Test.** `test_disks_reveal_the_rollback_of_a_whole_host`, `test_rollback_of_a_whole_host_is_detected_while_the_other_witness_is_down`.

**Cost.** One flush a second on each disk while a metadata server is down; not measured. That start also waits for storage servers.

**Second fix.** The disks became witnesses only 2 s after a metadata server had stopped, and never if it answered polls without reading the log. They now do after the first failed poll,
and whenever a server is not current. Tests: `DisksWitnessTheLogAfterTheFirstFailedPoll`, `DisksWitnessTheLogWhileAServerCannotReadIt`.

**Third fix.** A rollback of the last second left no trace on the servers that remained. While a metadata server is no witness, the reply to each change now waits until
disks on three storage servers have flushed the log's position. A server that fails or takes 0.5 s is skipped for 10 s, so dead storage servers stop no change.
Tests: `ChangeWaitsForDisksOnlyWhileAServerIsDown`, `StalledDiskDelaysOnlyOneChange`, `test_disks_reveal_a_rollback_of_the_last_second`.

In that state each change, opens included, takes one or two more disk flushes, and a stream of changes keeps those three disks flushing.
Beside a writer on modelled hard disks, a model tester measured 0.14 of the usual rate for `mkdir` and for opens, and 0.25 for appends, on a loaded machine. `StoreLogMarkRequest` is new.

**Fourth fix.** The leader noticed the first host's failure only at its next poll, up to 0.75 s later, and a change in that interval had two witnesses. No detector can close that interval, so the reply to
every change now waits until all metadata servers have flushed the log's position (`WitnessLogRequest`). If one fails to, the disks take over at once. Concurrent changes share a flush.
It cannot overlap the commit, because a witness that is ahead of the log stops the cluster. Tests: `ChangeBeforeTheFirstFailedPollHasAThirdWitness`, which was the expected failure, and `FollowersWitnessAChangeBeforeItsReply`.

Each change takes one more round trip and flush, and waits for the slowest metadata server, for at most 0.5 s once in 10 s. Three alternating runs of `mkdir` on a mount, with all hosts on one virtual disk and a load average of 80 on 32 cores:

| | Before | After |
| --- | --- | --- |
| Median of one thread, ms | 6.19, 5.91, 6.92 | 8.26, 8.03, 8.30 |
| 32 threads, per second | 1,768, 1,742, 1,615 | 1,462, 1,401, 1,356 |

**Limits.** A change is still acknowledged if a metadata server and all three disks fail to witness it. The start does not wait for those three storage servers in particular, so one of them must be up within its 10 s.

Also rejected, on paper: waiting for the third host whenever the two that remain include one that was down. It covers this case, but a power loss with a stale and a dead host would then need an operator,
which `test_power_loss_with_a_stale_and_a_dead_host_needs_no_operator` forbids.
