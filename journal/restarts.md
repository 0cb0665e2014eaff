# Restarts: what a disk can prove about itself

## Problem

An audit lost acknowledged writes in three ways: a flipped byte in the last commit, the same during a repair, and an old
image. Each time one member restarted first and became the only copy after a grace time of 2 s, and the good copy was then
discarded by a backfill. Reading the code showed a fourth way: two restarted members were both marked as synced before
their merge had ended, so a failure during the merge made the other one the trusted survivor.

The simulator had missed these because its schedule avoided them. It restored an old image only after the leader had seen a
newer sequence, restarted all hosts within 100 ms of each other, corrupted blocks only while the partner kept running, and began
no second fault until the map showed the first. Those conditions had been added to make seeds pass.

## Options (reasoned, not measured)

| Option | Why not |
| --- | --- |
| Wait for every disk that has been a member since the last two full copies | With one dead server, any reboot during the hours of repair would need an administrator. |
| Trust a disk that passes the log sequence in the map | The sequence lags, and a forked image can be ahead of it. A lineage of incarnations in the superblock fixes forks, but each failover would wait for one more heartbeat and commit. |
| A clean-shutdown record | A copy of a stopped disk has it too, so the map would have to record the shutdown. It helps only planned stops; not built. |
| **A record in the disk's own log: complete before epoch E** | Chosen. It is true for every prefix and fork of the log, and costs one flush for each activation. |

The record answers two questions. The controller needs only the memberships from E on, and the merge ignores older
extents. Without that filter a former member brings back an uncommitted write that reads had not shown, under crash faults
alone; `MergeDoesNotBringBackAnUncommittedWriteOfAFormerMember` covers this. The sequence in the map remains as evidence that
*both* copies are old.

The price: a server that stays dead or returns blank after a full restart now needs `accept-loss`.

## Results

The new schedule on the old controller fails 22 of 400 seeds: 8 with wrong reads and 14 with groups that never settle. Five of the
8 were examined; they had an old image, a forked image, or a loss during a repair. None had only a damaged tail, which
the scripted tests cover.

On the new controller, 3 of the first 5,500 seeds failed, each after `accept-loss`:

- In two, a write or truncation was in progress at a failover, was read from the only full copy, and was destroyed with it. It had
  never been acknowledged. Preventing this needs reads to wait for a second copy, so it is a documented limit, and the schedule
  destroys such a copy only if nothing was in progress at the failover.
- In one, the simulated administrator accepted the loss just as another disk was being declared down. It now requires a
  recent heartbeat from every disk that exists.

That last fix was too weak: a later seed lost a write when a disk was suspended between the administrator's look at the map and
the request. The request now lists the disks that may be given up, and the leader refuses it for any other, and for a suspended one. Longer
runs also found a mark for an old image that outlived the repair and made a later merge wait for nothing, and histories with
a hundred unknown outcomes in one unit, for which the checker tried exponentially many orders.
