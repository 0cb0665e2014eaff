# CPU time and packets on separate machines

## Question

At [full size](full-size.md), a server had 4 cores for 8 shards and the network's tunnels, and polling was the largest part of its CPU time at 1% disk load.
What do a server, a client and the leader spend CPU time and packets on, idle and under the main job, beside the relay, and which of it grows with the cluster?
One machine cannot answer this: loopback has no cost for each packet, and its 32 cores hide polling. The smallest cluster that can has 16 servers and 16 clients.

## Machines

Virtual machines like those of the full-size run, a quarter as many: servers with 4 cores, clients with 2 cores and 32 ranks, three metadata hosts. The workload was scaled by a quarter.
Each table comes from another set of machines, on which the relay moved 1,787 to 2,137 MiB/s. The worst server lost 13 to 59% of its CPU time to other tenants.

## Where a server's time and packets went

Before link scheduling. Medians over the servers; the main job's figures cover 20 s, half of them with migration.

| | Relay | Idle cluster | Main job |
| --- | --- | --- | --- |
| MiB/s | 1,787 | | 962 |
| Cores: shards, or the relay | 0.27 | 0.15 | 1.76, and about 0.6 without polling |
| Migration's threads | | | 0.20 |
| Tunnels | 1.57 | 0.39 | 1.34 |
| Idle | 47% | 85% | 15% |
| TCP segments to other servers each second: data; bare ACKs | 7,482; 2,658 | 2,719; 1,357 | 6,303; 2,746 |

- By their periods, about 1,600 of the idle data segments were the counter exchange, and the other 1,100 lease renewals.
- A client's threads took 0.15 cores, and its machine was 66% idle. The leader took 0.25 cores, and 0.10 for 640 heartbeats a second alone. It sent clients 2 to 5 MiB/s, which was not traced.
- TCP retransmitted under 0.1%. The disk model's copy took under 1% of a server.
- The hypervisor takes back free memory, and the first access then costs 3.3 s for each GiB. That was 17% of one server in one profile, as its buffer reserve grew. Touching memory before a run did not last.

## Changes

**Polling.** `PollBudget` counted only yields of over 0.5 ms, and the tunnels' threads run for less. Now a second bucket counts yields of over 15 us. While it is empty, a loop polls only if its waits average under 150 us.

**The counter exchange** put all shards in one butterfly, in order of registration, so nearly every call crossed the network. Now each server's first shard sums its server, and only those shards form the butterfly.
A server makes 60 calls a second over the network in place of 800, and 90 in place of about 1,100 with 64 servers. The cost: if a first shard stalls, the other shards of its server fall back to the clients' notes.

Three alternating runs of 8 s each, with checkpoints that fit in flash. The relay moved 1,956 MiB/s.

| | Before | Polling | Both |
| --- | --- | --- | --- |
| Shards' cores | 2.03, 1.76, 2.10 | 0.97, 0.90, 0.97 | 0.97, 0.96, 0.93 |
| Server idle, % | 16, 25, 16 | 39, 38, 40 | 38, 37, 39 |
| Data segments to other servers each second | 5,488, 4,388, 5,674 | 5,416, 4,984, 6,072 | 3,852, 4,594, 4,617 |
| Checkpoint, MiB/s | 821, 427, 844 | 851, 630, 904 | 741, 906, 943 |
| CPU time that the worst server lost, % | 39, 59, 40 | 51, 55, 43 | 50, 42, 40 |

The gains in CPU time and packets are clear. The gain in rate is within the noise, because the rate follows the worst server.

**What failed: the same polling rule on 32 cores.** A smaller `lab-burst` on one virtual machine gave 4,279, 1,669 and 3,328 MiB/s before, and 2,445, 1,559 and 2,980 with the rule. The hypervisor took 32 to 79 s of CPU time from each run, so this is weak evidence,
but a stolen core looks like a shared one. Idle 4 KiB requests were unchanged. The rule therefore applies only with up to 8 cores, and larger machines poll as before.

## With link scheduling

Commit afd1503f and both changes, without placement by links or windows for migration. One run each; the relay moved 2,137 MiB/s. No disk failed over.

| Checkpoint | Length | MiB/s; of the relay | Write: median, p99, slowest, ms | Small read p99 | Slowest `mkdir` | Median server idle |
| --- | --- | --- | --- | --- | --- | --- |
| 3 GiB, which stays in flash | 20 s | 1,381; 65% | 13, 178, 673 | 32 ms | 0.23 s | 35% |
| 8 GiB, the full-size run's proportion | 40 s | 583; 27% | 11, 708, 2,709 | 50 ms | 0.18 s | 42% |
| The same, beside a backlog after a restart | 35 s | 483; 23% | 20, 631, 1,606 | 158 ms | | 48% |

After a restart of all daemons, all 16 clients had read back their files intact within 3.3 s.

## With placement by links

Commit 57477a2a and both changes, with readers' files of a quarter the size, on worse machines: the relay moved 1,668 MiB/s, and five servers lost 34 to 56% of their CPU time. One run each, so this does not show what placement gains or costs.

| Checkpoint | Length | MiB/s; of the relay | Write: median, p99, slowest, ms | Small read p99 | Slowest `mkdir` |
| --- | --- | --- | --- | --- | --- |
| 3 GiB | 20 s | 606; 36% | 20, 562, 1,495 | 63 ms | 0.24 s |
| 8 GiB | 35 s | 499; 30% | 20, 794, 1,878 | 63 ms | 0.25 s |
| 3 GiB; one server cut off for 8 s, and then another destroyed | 38 s | 555; 33% | 22, 447, 1,909 | 126 ms | 0.38 s |

Four of the slow servers wrote 3 to 25 MiB/s to flash, where fast ones wrote 150. But in the first run two healthy servers also wrote only 2 and 16 MiB/s, and were 85 and 71% idle.
In the second, migration logged four times that a segment had over 4,096 holes. Neither was traced. No request failed, and no disk failed over without a fault.

## What stands in the way

- **Migration.** The second run got 1,200 MiB/s until migration began at 9 s, and about 370 afterwards. A written byte enters or leaves servers 3 times, and migrating it adds 4.5, so with links as the limit a checkpoint that is wholly migrated can get 40% of the relay.
  The rest is uneven load: one worker encodes a whole segment, so servers sent 50 to 153 MiB/s to other servers, and all ranks waited for the busiest.
- **Lease renewals** remain: one call in 200 ms for each pair of disks that share a group. Blocks of 64 disks bound that, so it does not grow with the cluster. One call for each pair of servers would need the shards to share their renewals, and was not built.
- Small reads of over 1 s in a client's first second did not occur at this size; the slowest in a first second took 0.34 s.
