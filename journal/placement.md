# Placement

## Problem

A striped writer runs at the pace of its most contended disk, so exact fairness on a fixed layout wastes most of the
cluster: on 30 random mixes the median of the worst job's share was 0.31 without load-aware placement and 0.89 with
it ([dmclock.md](dmclock.md)). A layout lasts for seconds, so a feedback loop on utilization would have a long dead
time. Both designs that we built therefore predict the load.

## Weights

**A rule for each disk** (commit 81bd66d). Subtract the time that readers and narrower writers are entitled to, and
spread the segment over the rest. It fails when server sets overlap in part, and a wide job that has moved off many
disks looks narrow to itself. Of 60 mixes, 30 had a job below 0.8 and the worst share was 0.03.

**A plan for all jobs** (chosen). The leader remembers each writer's policy, and solves a smoothed max-min problem with
one price for each disk in 160 steps. On the same mixes, 20 had a job below 0.8 and the worst was 0.27. Writers enter
by their weight, which has no noise.

| Noise | Treatment | Evidence |
| --- | --- | --- |
| Small differences in the plan | A dead band of 20% if four fifths of the disks are within 7%, otherwise 4% below the typical weight and 20% above it | On `weights.toml` in `workload_model`, a fixed 20% gave a share of 0.90 and 4% gave 0.93. The main job prefers the wide band ([anticipation.md](anticipation.md)). |
| Readers move among disks | A 5 s average, and a wide reader counts as even unless one disk has 2.3 times its mean | Shrinking every reader towards its mean cost a Zipf reader 44% of its share |
| An overwriting job takes what others leave | It counts as movable among its disks | We suspect that as a fixed load it made writers avoid the disks that they had left; not measured alone |
| Free space | No effect within 30% of the median, then continuous | Not measured alone; a unit test fills uneven disks to 98% |

## Noisy rates

On real processes `narrow-stream` got 2,891 MiB/s with 35 moves, against 3,542 with three in virtual time. We logged each segment's weights for a copy with
26 servers on 8 cores. Servers that lacked CPU time reported rates from 29 MiB/s up, and single disks got up to 6.7 times their share, which
then caused moves. The plan now uses a geometric mean over 4 s, unless the rate has fallen below 0.3 of it. Alternating runs of 18 s, the last three beside three busy loops:

| | Checkpoint, MiB/s | Moves (3 are for the narrow job) | Slowest write, s |
| --- | --- | --- | --- |
| The latest rate | 1,158, 1,062; 884, 763, 886 | 4, 6; 3, 11, 24 | 0.6, 0.7; 0.9, 1.4, 1.5 |
| **The mean** | 1,084, 1,106; 781, 885, 843 | 3, 3; 3, 4, 4 | 0.8, 0.6; 0.8, 0.8, 0.8 |

It removes the needless moves, but shows no gain in bandwidth on that machine.

## New disks

On real processes `checkpoint-alone.toml` ran at 2,400 MiB/s for its first two seconds, with a quarter of the writes taking 0.5 s.
We blamed page faults, and then the plan's immovable load. Virtual time did not show it. Turning placement off did: a new disk's
estimate of its streaming rate starts at 400 MB/s, and we infer that the disks with the oldest heartbeats looked the fastest. A disk now reports
its rate only after a second of transfers.

| MiB/s from 0.3 to 1.2 s, two runs | |
| --- | --- |
| Before | 3,340; 3,330 |
| Immovable load only for writers whose last allocation is old (kept) | 1,820; 3,380 |
| No load-aware placement | 3,910; 3,920 |
| No rate in the first second (kept) | 3,920; 3,920 |

## Pairs

A few fixed matchings cannot pair loaded disks with each other, so each loaded disk would waste part of an idle
partner. Blocks of eight in which any pair is allowed give the same bound of seven partners, and any weights can be
realized inside a block: equal disks are matched, and the rest are paired by wrap-around. Adding servers can shift the
blocks and so add groups; failures and replacements do not.

## Open

Planning takes time in proportion to the reported entries and runs on the leader's thread. Its lifetime grows with
that count, but the pause has not been measured beyond 64 disks.
