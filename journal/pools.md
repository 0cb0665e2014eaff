# Pools, spilling and demotion

A blocking rank waits for each flush, so the lab's checkpoint takes 75 minutes on 7,200 rpm disks. Flash removes that wait, but it is small:
it can be full, and its few drives can all fail. Neither may give `ENOSPC` while hard disks have room, or slow a job that did not fill it.

All figures from real processes were taken on a shared machine with a load average of 50 to 150 on 32 cores. They show behaviour, not speed.

## The pool of a disk

| Option | Result |
| --- | --- |
| The kernel's flag names the pool at each start | Rejected. An earlier cluster of SSDs would change pools at its upgrade, and a wrong flag after a controller swap would move all data |
| A new disk joins `flash` or `capacity` by its flag | Rejected. The replacement of an SSD in an earlier cluster would be alone in `flash`, with no partner |
| A new disk joins the first pool whose disks are all of its kind | Chosen. The leader decides once, and only a name in the cluster file changes it |

A file counts as a hard disk, whatever lies under it, so that a local cluster has the same pools on every machine.

`LayoutPolicy` is stored inside the inode without a size prefix, so the pools are a new last field of the inode. The public `Layout` structure is unchanged,
because programs that were compiled against it pass it by reference.

## The pool of a group

A group's pool could be derived from its members. But a group with one member in each pool is then ambiguous: a repair may have borrowed a hard disk, or a demotion may be
half done. So `GroupInfo::pool` states the aim, and the controller moves a member that is elsewhere. A settled group whose members agree on another pool adopts it, which
covers cancelled demotions, restores and renamed pools with one rule.

## Who decides to spill

| Option | Result |
| --- | --- |
| Count each allocated segment against the free space | Rejected without a run. Ranks with their own regions allocate all 40 TB in the first second, and sparse files never fill theirs |
| The leader compares each job's bytes with a share | Rejected by arithmetic. It hears from a drive every 200 ms, in which the drive takes 600 MiB. The reserve of a 512 MiB drive is 85 MiB, so the wall would come first, for every job. A new leader would also forget the sums |
| Each drive refuses the movable writes of a job above its part, and the leader moves the segment | Chosen. It reuses the path of a full disk, and the drive sends a heartbeat at once |

The part is the dynamic threshold of switch buffers: a job may hold 5 x the free space x its fraction of the active weights. Fixed shares would either strand space or
leave none for a newcomer. With this rule a lone job stops at 5/6, a newcomer takes at most 5/6 of the rest, and as migration frees space the
holdings approach the weights (`flash_shares_test.cc`). Above 30% free nobody spills, or a light job beside an idle heavy one would leave half of the drive unused.
The factor 5 is a guess: a higher one leaves the cleaner less room. It has not been tuned.

A drive cannot know whether the leader can move a segment: there may be no leader, or the file's servers may have no hard disks. So it refuses an object only until its seal, and for at most 1 s.
It then stores the write. This timer decides only speed.

A pool is skipped once under a quarter of its drives can take the job. Otherwise a wide job would gather on the last two drives, and move once for each pair.

## Demotion

A stripe unit that holds data cannot move, and a write into it on a full drive waits for the copy of the whole group. That takes half an hour for a sixteenth of 6.4 TB. So groups
leave in the background from 8% free, before any write needs it. Both copies move at once.

## Counters and limits

Counters and notes are summed for each pool. A limit must cover all pools.

- First attempt: each pool's limit was the job's limit less its mean rate in the other pools. The job got **129%** of its limit in the model, because the
  queue forgives its debt whenever the limit changes.
- Now every queue charges the other pools' bytes to the same limit tag. `PoolRateTest.LimitCoversBothPools` holds it within 10%.

## What the simulator found

With `--flash --move-pressure`, 9 of 200 seeds gave `ENOSPC` although the hard disks were almost empty. The leader answered each refusal in an exactly kept range with that error.

- First guess: the group had been demoted between the refusal and the request. The leader now checks that a member is still full, but 13 of 470 seeds failed as before.
- The drive was reported as full, and a refusal says nothing about a unit that another write has begun since. On flash the leader now lets the client retry, and the primary makes it wait for the demotion. None of 400 seeds fails now.

## On real processes

| Run | Result |
| --- | --- |
| `lab-sustained`, 14 s, before migration existed | 13 moves; the checkpoint's slowest write took 230 ms; no error |
| The same with migration, and checkpoints of 6,000 MiB | 122 moves; 751 MiB/s; the slowest write took 513 ms; the small writer had a p99 of 10.7 ms (target 3); no error |
| One of four servers with two flash drives is killed under 125 blocking ranks | The slowest write took 0.90 s; no error |

## Not done

- A drive forgets its jobs' bytes at a restart, so the job that filled it may take 5/6 of the reserve again.
- A segment whose moves have reached their 128 KiB still gives `ENOSPC` on a completely full drive.
- Demotion chooses the oldest group, not the coldest.
- A client's hedging delay is one estimate for both pools.
