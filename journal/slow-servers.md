# Slow servers

## Problem

A striped writer runs at the pace of the server that is slowest for its weight. With flash that is a link or a CPU, the disks look idle, and placement saw only disks.
The writer's requests gather at that one server, so the others show neither a wait nor their capacity.

## Design

[Placement](../docs/fairness.md#placement) has the rules, and `src/scheduler/link_planner.cc` the constants.

- The leader remembers the *absolute* rate of a server at which requests gather. A weight that integrates the wait would keep falling while data cannot move.
- Only congested servers are cut. The others keep equal weights, and so their scheduled partners.
- The rate that the others could reach is their recent peak, or their rate plus one request for each wait, as in a queue with random arrivals. One move then suffices at a cold start.
- A move seals only the congested server's groups, closes no gap, and leaves the pair a smaller share. A seal's copy uses the control lane.

A plan for 1,664 disks with 20 jobs each takes 0.13 ms, every 50 ms. A move for a link is charged to the budget of reviews. Its CPU time at that size was not measured again.

## Virtual time

`workload_model` with flash and an interleaved checkpoint of 64 KiB writes, one run each. Percentages are of half the sum of the links' rates, over the whole run.

| Case | Servers; ranks; file | Links | Length |
| --- | --- | --- | --- |
| A | 12; 375; 7,500 MiB | `link_mbit_s=500 link_spread=2 link_slow_fraction=0.1 link_redraw_s=20` | 40 s |
| B | 64 with 4 drives and one hard disk; 2,000; 16,000 MiB | The same with `link_slow_fraction=0.06 link_redraw_s=30` | 30 s |
| C | As B | As B, but constant | 16 s |

| Case | Equal weights | Now: throughput; slowest write; moves |
| --- | --- | --- |
| A | 59%; 2.3 s | 76%; 1.6 s; 193 |
| B, seeds 1 and 2 | 21%; 10.6 s (seed 1) | 79%; 2.6 s; 99, and 79%; 6.0 s; 108 |
| C | | 80%; 1.2 s; 48 |
| 64 constant links that differ by a factor of three | | 75%; 2.6 s; 33 |
| 64 equal links | | 97%; 0.2 s; none |
| One of 12 links at a tenth from 4 to 14 s | | 94%; 1.5 s; 16 |

Link scheduling changed while these ran, so compare only within a row below. `experiments/slow-server-options.patch` has most of the options.

| Option | Case | With it | Without it | |
| --- | --- | --- | --- | --- |
| Confirm congestion for 2 s (3 s if mild), not 0.24 s (1.5 s) | B | 71%; 3.3 s | 78%; 1.6 s | Rejected |
| Act on the first report | B | 75%; 1.8 s; 104 moves | 74%; 4.3 s; 88 | Rejected: no clear gain, and a burst's first report is compared with idle ones |
| Keep 1,024 ranges and allow 64 KiB, not 256 and 32 | B | 74%; 1.5 s | 74%; 4.3 s | Taken, for severe moves only: mild ones used up the 64 KiB, and a write then took 5.3 s |
| Keep all ranges, without a budget | C, 8 s | 74%; 1.2 s | 75%; 1.9 s | Rejected: every client fetches the layout |
| Grant credit first to the rank that has written least | C, 8 s | 73%; 2.6 s | 75%; 1.9 s | Rejected |
| Give the nearby disks new partners, as for a slow disk, with 1,024 ranges | A | 66% | 71% | Rejected |
| The sealed pair keeps a share, and a mild queue must last 1.5 s | A; B; one of 8 links at half | 75%; 78%; 75% | 71%; 74%; 63% | Taken. The partner had lost nearly all of its share |
| Expect at most 1.2 times the others' rate, not 4 | A | 65% | 71% | Rejected |
| Aim at 95% of the capacity, not 85% | A | 69%; 215 moves | 71%; 136 | Rejected |
| Ignore waits under 0.15 s, not 0.03 s | A | 70% | 71% | No difference |
| Recover four times more slowly | A | 69% | 71% | Rejected |
| Recover twice as fast | 8 servers: a link's use 15 s after it has recovered | 93% | 53 to 66% | Taken |
| A seal's copy on the control lane | One of 12 at a tenth | 90% | 89% | Taken. Seals had timed out for 6 s behind payloads, but that was before new senders asked for credit |

**How fast the reaction must be.** The ranks gather within about half a second, and then every further second of delay is a second at the slow server's pace and a second more for the slowest write.
A report, its confirmation and a move take about 0.5 s. With 2 s of confirmation, case B spent two seconds below half its rate and missed the bound of 3 s. Acting 0.24 s sooner gained one point.
So moves through the leader are fast enough, and a writer that chooses among groups was not built.

## Real processes

One shared machine, on which equal links gave between 62 and 93% depending on its load. 8 servers with links of 250 Mbit/s, which allow 119 MiB/s; 256 ranks; no automatic migration; one run each.

| Case | MiB/s | Slowest write | |
| --- | --- | --- | --- |
| One link at a tenth for 14 s | 90, and 102 before | 2.0 s; 1.1 s after the first 2 s | Its full share was back 8 s after it recovered |
| One server is stopped for 60 of every 62 ms, for 14 s | 97, and 113 before | 1.4 s | It had half its share 6 s afterwards |
| Links of 100 to 400 Mbit/s, which allow 106 | 80 | 1.3 s | Before link scheduling and this change: 46 and 4.0 s, under more load |
| HANG605's script: 12 links of 400 Mbit/s, one at 40 | 220 and 236 of 262 | 1.1 s | Before: 23 and 26 s |

## What failed

| Attempt | Result | Now |
| --- | --- | --- |
| Congested if the wait is four times the median | On equal, full links the queue wanders: 45 moves in 24 s, and 78% against 87% | Compare queued bytes, and ignore a server that has nearly the typical capacity |
| Low weights paired as usual | They pair with each other, and a slow primary's late copies make its only partner look congested. On 16 separate servers two healthy ones got almost nothing; that this was the cause is a guess, and the run was not repeated | Such disks get other partners, and the reported wait is bounded by the fast payloads' |

## What remains

- Case B misses the bound of 2 s at times. We suspect the unwritten units inside kept ranges, since the ranks drift gigabytes apart. A compact encoding of held units would remove that.
- Faster servers get no more than the typical one, which with the margin leaves about a fifth of the sum unused.
- With automatic migration, the first real case fell to about 47 MiB/s from 18 s on, when migration shared the links. Its chunks are not in a server's reported rate, so the planner takes the rest for the capacity.
- The signal is not by job, so a wide writer does not leave a fast link that a narrow job fills.
- The model has no CPU cost. Case B makes three to four moves a second, its layouts reach 80 KiB, every client fetches each again, and a move's pairs may need new groups.
  A first full-size run stalled with a saturated leader, and these are the suspects. Neither the leader's bytes nor the number of groups was compared here.
