# Repair placement: partners, sizes and a deferred start

## Problem

A dead disk was restored at one disk's bandwidth, targets were chosen without the sizes of the groups, and a restart of 2 s moved all
of a disk's data away for good.

## Sources

Only partners have the data, so 16 times one disk's bandwidth needs more than 16 partners with even shares. A disk had at most seven, and
one for each file. Blocks now have 32 disks, and each segment takes the next round of a round-robin tournament. Random matchings were not
tried: the largest share sets the time. We expected segments with different matchings to lose commit batching; they did not.

| Virtual time, one run each | Blocks of 8, one matching for each file | Blocks of 32, one for each segment |
| --- | --- | --- |
| `checkpoint-alone`, of its limit | 94.2% | 94.1% |
| `main-job-small` | 90.7% | 91.1% |
| `narrow-late-segmented` | 93.0% | 93.2% |
| `slow-disk-at-peak` | 70.9% | 74.4% |
| `crash-at-peak` (also has the deferred start) | 78.6% | 87.3% |
| `restart-segmented` | 16.1% | 26.9% |

| `repair_model` | Lost | Time | Multiple of one disk |
| --- | --- | --- | --- |
| `64 4096 30 4` | 1.0 GiB | 0.8 s | 10.4 |
| `64 16384 30 4` | 4.1 GiB | 1.6 s | 20.7 |

That held only in virtual time and on few disks. On real processes `main-job` (64 disks) lost about 1% with a matching for each segment, and its
small reads missed their p99. A file now keeps a matching for 16 segments, so a disk needs more data before all 31 partners share its repair.
Three alternating runs on a quiet 32-core machine:

| | Each segment (69639da) | Every 16 segments |
| --- | --- | --- |
| Checkpoint, MiB/s | 2,911, 2,946, 2,952 | 2,976, 2,953, 2,982 |
| Worst small-read p99, ms | 16.6, 16.7, 19.1 | 14.0, 14.2, 14.5 |
| Slowest request of any job, s | 2.0, 1.9, 2.0 | 2.9, 2.3, 2.8 |

This also explains what looked like a fixed delay of 1.2 s in small repairs. Sixteen segments give one partner 256 MiB, which it needs 2 s to read:

| Lost | Partners | Reading the largest part | Repair |
| --- | --- | --- | --- |
| 1.0 GiB | 8 | 1.9 s | 2.2 s |
| 4.1 GiB | 19 | 2.3 s | 2.8 s |
| 8.3 GiB | 31 | 4.0 s | 4.4 s |

Only a shorter period would help, and we kept the main job's 1% instead of at most 2 s of a repair that starts after 15 s.

The costs: 4.4 times as many groups; 14,800 control messages/s on a server of 24 disks, where the last published figure was 4,400; and a second
disk failure during the repair is 4.4 times as likely to hit a partner, though the repair is shorter by the same factor.

## Targets

The order is: the failed disk itself, disks that keep 4% free, disks that are not slow, the blank successor, the least copy work, the most space.
Sources count as work, so that idle disks become the targets. The successor gets only 8 GiB, because alone it would need 22 hours
for 10 TB; the rebalancer fills it afterwards. If no disk has the space, the emptiest still joins, since writes need a second member.

On real processes, 32 servers of 128 MiB at 85% lost one server and had every file overwritten: no write failed and all groups
returned to two copies. Six disks ended at 96-99%, because one segment gives a pair 16 MiB, which is 14% of such a disk. With disks of 256 MiB, and files
that were replaced meanwhile, every group had two copies 18 s after the kill, no write failed, and `fsck` found nothing.

## Restarts

Moving the data back after a short restart would copy it once for nothing, so the replacement takes only new writes for 15 s. That adds 15 s
to the time with one copy, unless the disk has reported a failure, has a successor or is draining. A disk that was suspended for a broken link gets neither
the delay nor its groups back, or it would rejoin and fail every 10 s.

## Background moves

Groups do not know their files, so the rebalancer would have undone `layout set --servers`. Such segments now get groups of their own, which it skips.
