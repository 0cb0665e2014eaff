# Flaky tests and their causes

## Rebalancing moved nothing

`test_add_server_and_rebalance` failed once with "No further move makes the disks more even". The first guess, stale
usage reports, was wrong: the command lists each group's objects itself. There were two faults.

- All segments of a file use the same pairs of disks, and each pair had one group. So one large file left one group on
  each disk, and moving that only exchanges a full disk for an empty one. The test passed when other pairs happened to
  hold data. Without its background load it failed in 2 of 2 runs.
- A move had to narrow the gap between two disks by 10%, which no group of a disk with more than 20 equal groups does.

| Option | Verdict |
| --- | --- |
| Move single objects | Layouts are immutable and cached |
| Close a group when its disks report it as large | Reports lag by 200 ms, in which a small disk fills |
| Rotate among several groups for each pair, by allocated bytes | Chosen, for up to 16 disks. It would multiply the map of a large cluster, where one file rarely dominates |

Allowing small moves then made `rebalance --tolerance 0.1` follow the background load for over 50 s in 3 of 3 runs, because
it measured the groups again for each round. It now measures once, so each move reduces a fixed imbalance: 4 of 4 tests took under 12 s.

## No free space after a failover

A new leader counted a disk that had not reported yet as full. The cluster map now records the free space together with
the log sequence. Delaying the answer instead would delay `status` by up to 3 s just when servers are down.

## metadata_test under ThreadSanitizer

Its two tests with real etcd failed with no visible report. They run gRPC in forked children, whose output goes to a
temporary file. The sanitizer reported races there and changed the children's exit status, which the tests took for a failed
operation. They now print that output.

The reports come from Debian's gRPC and Abseil, which are not instrumented: the sanitizer intercepts their `memcpy` and
`delete`, but does not see their locks. With suppressions for `libgrpc`, `libgpr`, `libabsl_`, `librocksdb` and `grpc::` both tests
pass and no report remains. Suppressions that wide also hide any race of ours with such a frame on either stack, so the cases with
real etcd stay out of that build. All other cases of all test programs run in it.

## Shares on real processes

With ten clusters starting at once, 2 of 20 runs of `test_fairness.py` gave the heaviest job under 60% of its share for the
whole run. Each job's file has one wide segment, and placement avoids a disk that is slow at that moment. Those two
layouts were not recorded, but in 32 more runs two had uneven disks (12 against 27 MiB in the run with the slowest heavy job). The
expected shares assume that every job uses all disks, so the tests now turn load-aware placement off: 0 of 32 layouts were uneven.

## fsck after a restart of all servers

`test_placed_file_grows_after_two_servers_fill` failed once with "fewer than two full copies online". The full disks were the first
suspect, and had no part in it. `cluster up` and `cluster restart` returned when the disks were up, and the groups finished merging
0.2 to 0.5 s later: 10 of 12 restarts returned while `status` said unavailable. The test usually passed because it reads 50 MiB first.

| Option | Verdict |
| --- | --- |
| `status --wait` in the test | Leaves the race to users' scripts, and never succeeds with a disk that is nearly full |
| Wait for two full copies | A repair can take hours, and may be impossible |
| Wait for the merges of the started servers' groups | Chosen. The audit passes `--no-wait`, so it still kills servers during merges |

## Found by repeating the suite on overloaded machines

| Failure | Cause | Fix |
| --- | --- | --- |
| After `metadata accept-loss`, two metadata servers saw etcd at entry 11 forever | `--force-new-cluster` drops the entries above the commit index in etcd's log, which lags by one. The database had applied that entry, so members that joined by replaying the log diverged. It needed only 100 ms between the last append and the kill | The launcher first appends a Raft state that commits every entry. `etcdctl snapshot restore` would also agree with itself, but loses the entries that the database lacks |
| `cluster up` advised to accept a loss in a healthy cluster | Launchers left their last doubt standing while they started etcd or waited 3 s for a silent peer | They withdraw it, and `up` dates an observation by its request |
| `bench run` could not verify a file | With a queue depth of 2, file 1 completed before file 0, which was then deleted | Files retire in order |
| The monitor never showed a dead server among its events | It was stopped during a sample, whose timeouts began the event, and an event kept only its first problems | An event lists each kind of problem |
| `get` found an empty cluster file | The test rewrote it in place under load | An atomic replacement |
| A lock waiter ignored SIGINT | A script's background job inherits it as ignored | The waiter installs a handler |
| `signal only works in main thread` | With `-v`, pytest-xdist 3.1 sometimes runs a worker's tests on a second thread | None; `scripts/test.sh` does not pass `-v` |

## Found by reading

| Race | Fix |
| --- | --- |
| `cluster up` could return before the leader had polled a follower, so the next `status` was degraded | It waits for that |
| A test took the port after the last server's, and another an ephemeral port that it had released | Both probe the cluster's own loopback address, below the ephemeral range |

`ReleasedDiskTest.KeepsItsDataWhileEveryZoneIsCleaned` compared the bounds of stored extents. A larger manifest changed the order of cleaning, and the cleaner
joined two adjacent pieces of one write. The test now compares every byte and version with such pieces joined.

`test_restored_member_waits_for_the_late_one` failed once on an overloaded machine. `cluster up` advised `metadata accept-loss` after 5 s, while the etcd member
that it had just started was not yet in the quorum. It now waits for 30 s if no etcd member or metadata server is down.

`BoundsTheBacklogOfAStalledHandlerLoop` failed under ThreadSanitizer. It queued all requests before it ran the client's loop, which took seconds, so the connection
probably timed out. With three copies on one core, all three failed; with the loop running between the requests, all three passed.

`test_set_id_bits_survive_write.py` started a program that another mount had open for writing, which now gives `ETXTBSY`. It checks the mode while the
descriptor is open, and starts the program after the writer has ended.

## A disk that stays locked after a kill

On a loaded machine, `test_history_is_correct_under_faults` once failed with "disk is in use by another process", just after the server had exited. Probably io_uring still held the
file, because the kernel tears a ring down asynchronously. The simulated power loss now waits for the lock, as a starting server does.

## The emulated guest

`test_debian_kernel` once failed because its cluster was not ready after 120 s. The guest ran many times slower than its clock, so the idle cluster's heartbeats and
lease renewals took 74% of its two CPUs, and calls timed out and were repeated. On a loaded host it took 196 and 414 s of its 600 s. Four or six CPUs did not help:
neither run ended within 400 s at a load of 180. With `-icount` the guest's clock counts instructions, and 6 of 6 runs took 61 to 68 s at a load of 70 to 140.
The guest now has one CPU, because with two it did not boot in 2 minutes. Its checks make one call at a time.

## A released cluster that was left running

Three cases of `test_released_cluster.py` failed with "Address already in use", because a pytest run of another checkout had left the daemons of that archive running.
An archive fixes its addresses, and its lock covers only one checkout. The cases passed in a private network namespace. Nothing was changed.
