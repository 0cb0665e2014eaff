# Three questions for separate machines

**Problem.** Release 0.2.0 [left two faults](earlier-measurements.md#separate-machines-under-faults) that only separate machines showed, and migration is new. Each question was first tried on one machine, with commit dcd51d5f.

## On one machine

The scaled main job ran on 16 servers, each in its own network namespace, with modelled disks of 24 MiB/s in memory. It ran once, at real-time priority on a busy machine. No request failed.

| Seconds | Condition | Of the healthy limit | Slowest write, s | p99 of small reads, ms |
| --- | --- | --- | --- | --- |
| 2-240, by the minute | None | 94, 95, 96, 96% | 0.6 | 13.8, 12.4, 11.8, 11.7 |
| 240-270, 270-300 | A server partitioned for 5 s | 85, 85% | 2.0, 2.3 | 18.4, 13.3 |
| 300-330 | A server partitioned for good | 85% | 1.6 | 13.9 |

`tools/scaling/migrating_load.py` ran on 11 servers with flash, the code 8+2 and five metadata hosts, through three kills of all daemons. All 643 MiB-sized reads were right.
With two servers and two metadata hosts stopped, and again after a restart of the rest, 642 were right and one timed out (HANG290).

## What that leaves open

| Question | Why one machine cannot answer it | Machines |
| --- | --- | --- |
| Does encoded data survive real power losses and two destroyed servers? | A kill keeps the page cache, so etcd and RocksDB lose nothing | 11 servers, five of them with metadata, and one client |
| Does performance still fall after three minutes at peak? | One machine [did not show it](scale.md#the-decline-after-two-minutes-does-not-appear-on-one-machine) for the earlier code either | 16 servers, 3 metadata hosts and 4 clients. Only if those show neither fault, the 64 servers that did |
| Does a partition still stall writes for 12 s (HANG17)? | The same | The same |

## Power losses and destroyed servers

Commit 547b93d3 ran once on 11 one-core virtual machines, each with a file of 4 GiB as its hard disk and one of 1 GiB as flash. A twelfth ran `fairfs_record_load` and `migrating_load.py`.

| Step | Result |
| --- | --- |
| All servers lose power ten times in 4 minutes, which drops unsynced writes, and restart up to 8 s apart | No violation in 59,026 recorded operations. 3,221 files that were written once read back, and 1,802 operations of the migrating load, with 491 migrations, were right. None failed |
| `fairfs migrate /` | 3,451 files in 3,956 stripes |
| Two servers are destroyed, both metadata hosts and one the leader | 3,450 files read back. **One MiB of one file timed out**, and `find --damaged` named that file |
| The other nine lose power | The metadata had no leader for about 30 s. Then the same reads succeeded, and the same one timed out |
| `disk accept-loss` for the two | All 3,451 files read back |
| A third server is destroyed | The migrating load's 171 files still read back, because the repair had restored one chunk of each stripe that lacked two |

So no data was lost. The range that timed out began at a segment's boundary and was right after `accept-loss`, which fits a hole that fills its segment (HANG290); its layout was not examined.
The third loss did not exceed the code, so `EIO` for that case has run only on one machine. Copying all files took 13 s with all servers, and 86 s without the two.

**Wrong guess:** that an etcd member needs only `etcd`. One that starts after the others joins through `etcdctl`, which the packages install but these machines lacked at first.

## Peak load and partitions

Commit 89723950 ran the scaled main job once for 345 s, on two-core virtual machines with one modelled disk of 24 MiB/s each. No request failed or returned wrong data.
The hosts were busy: on 16 servers, steal time was 9% on the median machine and 53% on the worst, against 2 to 4% and 34% in the earlier runs.

| Seconds | Condition, 16 servers | Of the healthy limit | Slowest write, s | p99 of small reads, ms | Worst share |
| --- | --- | --- | --- | --- | --- |
| 2-60 | None | 76% | 2.9 | 48 | 0.81 |
| 60-120 | None | 69% | 4.3 | 55 | 0.72 |
| 120-180 | None | 84% | 1.7 | 50 | 0.92 |
| 180-254 | None | 85% | 1.6 | 51 | 0.93 |
| 254-284, 284-314 | A server partitioned for 5 s | 72, 69% | 3.0, 3.1 | 73, 57 | 0.93, 0.91 |
| 314-345 | A server destroyed | 72% | 2.5 | 50 | 0.91 |

The rate rose with time, but seconds 70 to 90 had only 48% of the limit. That dip is untraced; the rate of 10 s windows did not follow the worst server's steal time (correlation 0.09).
The leader marked the two servers with the most steal time as slow 11 times. After each partition, one link stayed silent for long enough that a disk was suspended for 10 s, the second time the healthy end's.

So 16 servers show neither a decline nor a stall of 12 s. Both were only ever seen on 64, so that size runs once, with 3 metadata hosts and 16 clients as before.
Commit be60a179 ran there. Steal time was 7% on the median server and 53% on the worst. None of 3.2 million requests failed or returned wrong data.

| Seconds | Condition, 64 servers | Of the healthy limit | Slowest write, s | p99 of small reads, ms | Worst share |
| --- | --- | --- | --- | --- | --- |
| 2-60 | None | 92% | 2.1 | 44 | 0.98 |
| 60-120 | None | 83% | 4.8 | 64 | 0.78 |
| 120-180 | None | 78% | 7.7 | 46 | 0.40 |
| 180-254 | None | 79% | 7.4 | 50 | 0.58 |
| 254-284, 284-314 | A server partitioned for 5 s | 85, 85% | 2.6, 2.9 | 97, 50 | 0.97, 0.97 |
| 314-345 | A server destroyed | 69% | 7.9 | 56 | 0.74 |

**A partition no longer stalls writes for 12 s, but the performance still falls.** The fall is not gradual. Between episodes the checkpoint gets about 600 MiB/s, as at the start.
Four episodes of 6 to 10 s, from seconds 96, 162, 192 and 326, take it to 50 to 100 MiB/s. The last began 11 s after the loss of the server, so it may have nothing to do with that.

The cause is still not established. What the run shows:

- In an episode, the slow writes come from every client and from offsets all over the file, so the ranks have drifted apart. 8 s is about the time that one disk at two thirds of its speed needs for a request of every rank.
- The leader marked one disk as slow within 11 s of the start of three episodes. Those servers had 48 to 66% steal time where we looked, but others had as much without an episode.
- The machines' own disks were at most 23% busy. The checkpoint had 3.2 retries for 100 writes, against 0.2 on one machine.

So all ranks probably gather at one server that is short of CPU, and [resent writes](bugs/share490-deferred-writes-are-resent.md) may then keep it so.
**Wrong guess:** that a slow disk is enough. In virtual time, the same workload kept 91 to 94% of its limit, with writes of at most 2.1 s, while four disks in turn were two or four times slower for 15 s. That model has no CPU cost.
