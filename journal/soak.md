# Thirty minutes with a fault each minute

**Problem.** No workload ran for more than minutes, so nothing showed whether bandwidth, latency or memory drift. One server's memory had once risen from 100 to 246 MiB for an unknown reason.

## Method

`tools/soak.py DIR` runs `workloads/soak.toml` on real processes. Every 5 s it samples each process's anonymous memory, descriptors and threads, and each pool's use and groups.
The clients' memory omits 40 bytes for each row of the trace. All processes shared 8 cores of a 32-core virtual machine whose other cores ran builds and tests. They used 5.7 of the 8 in run 2, and 25 GiB.

| Part | Scale |
| --- | --- |
| Servers | 8, each with a modelled hard disk (1.5 GiB, 84 MiB/s, 12 ms for a seek) and a flash drive (448 MiB), so each fault hits both pools. The code is 4+2 |
| Checkpoint | 125 blocking ranks write 64 KiB each into rotating files of 1,250 MiB, at the rate of their migration |
| Other jobs | Small reads (24/s), a sequential reader of 2.25 GiB, small appends (100/s), and small reads and overwrites of one file (40/s) |
| Hard disks | 51% full with the input files, and 70 to 90% with the checkpoints |
| Faults in each 5 minutes | A kill for 5 s, a pause of 10 s, a kill or pause of the leader for 10 s, a kill for 30 s, and a power loss. A wipe replaces the last at 550 and 1,150 s. No etcd member fails |
| Verification | Every read is compared in full. Checkpoints are only sampled, 3 times each. Clients use the library, not mounts |

One checkpoint takes 17% of the hard disks, and one server holds an eighth. Both are far more than in the lab.

## All runs

| Run | Code | Result |
| --- | --- | --- |
| Trial, 12 servers and 8+2 | dcd51d5f | Stopped after 5 s. The servers took 0.7 to 1 GiB each, which did not fit |
| Trial, 90 s without faults | dcd51d5f | 5,151 writes gave `ENOSPC`. Two checkpoints of 1,500 MiB and the inputs exceeded the hard disks, so the workload was wrong |
| Trial, 180 s with 6 faults | dcd51d5f | No error, but the disks were 80 to 95% full and the cores 80% busy. The inputs and the disks' rates were reduced |
| **Run 1**, 1,800 s | dcd51d5f | Below. etcd shared a busy virtual disk, and missed 20 deadlines. Later runs keep the metadata in memory |
| **Peak**, 480 s without faults | OTHER420 fixed, and the first fix of SHARE421 | Below |
| Seconds 1,080 to 1,560 of the faults | Both fixed | No error. The checkpoint had 119 MiB/s, and the slowest request took 9.3 s |
| **Run 2**, 1,800 s | 89723950 | Below |

## Results

Neither full run had a failed request or a wrong byte, in 5.0 and 4.1 million requests. Memory, descriptors and threads levelled off. **Bandwidth and p99 were not steady**, and the groups still grew.

| Run 1 / run 2, until minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Checkpoint, MiB/s | 202 / 133 | 194 / 154 | 182 / 118 | 164 / 97 | 84 / 140 | 125 / 127 |
| Sequential reader, MiB/s | 55 / 75 | 50 / 62 | 51 / 61 | 49 / 57 | 55 / 49 | 53 / 45 |
| Small reads, p99 in ms | 477 / 401 | 345 / 104 | 277 / 52 | 485 / 127 | 448 / 60 | 191 / 757 |
| Reads and overwrites, p99 in s | 0.6 / 1.9 | 0.6 / 1.2 | 0.7 / 0.9 | 0.8 / 1.8 | 1.9 / 1.4 | 1.7 / 3.1 |
| Slowest request, s | 3.9 / 6.0 | 6.3 / 5.7 | 4.9 / 8.0 | 4.5 / 8.8 | 8.2 / 8.2 | 6.2 / 9.2 |
| Hard disks, median % full | 77 / 81 | 78 / 82 | 80 / 84 | 80 / 84 | 87 / 85 | 85 / 85 |
| Flash groups | 708 / 344 | 1,077 / 491 | 1,227 / 581 | 1,388 / 724 | 1,472 / 824 | 1,607 / 924 |
| Mean of storage servers 5 to 7, MiB | 968 / 1,016 | 1,048 / 1,033 | 1,095 / 1,104 | 1,113 / 1,114 | 1,128 / 1,085 | 1,097 / 1,113 |
| Server 5, descriptors | 196 / 203 | 210 / 218 | 223 / 226 | 223 / 220 | 241 / 222 | 237 / 218 |
| Clients, MiB | 660 / 626 | 696 / 723 | 617 / 771 | 705 / 603 | 782 / 654 | 755 / 673 |
| Largest metadata server, MiB | 142 / 162 | 142 / 142 | 150 / 162 | 152 / 160 | 161 / 144 | 151 / 160 |
| Largest etcd member, MiB | 46 / 58 | 62 / 64 | 60 / 68 | 60 / 73 | 71 / 82 | 71 / 71 |

Run 2 has no trend in the checkpoint's rate, but its mean is lower: 128 MiB/s against 159, and 261 without faults. 4,386 of its requests took over 2 s, against 2,355. Single runs cannot tell a regression from chance.
Its hard disks began to fill after the first pause, which they had not in run 1. The host was very busy during the last 7 minutes of run 1; in run 2 it took 0.04 of the 8 cores.

## Performance does not fall after three minutes at peak

| Minute, without faults | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Checkpoint, MiB/s | 262 | 257 | 268 | 268 | 258 | 252 | 266 | 255 |
| Small reads, p99 in ms | 40 | 46 | 45 | 43 | 44 | 40 | 44 | 39 |
| Flash groups | 283 | 306 | 318 | 321 | 330 | 341 | 341 | 341 |

That wrote 122 GiB, which filled the hard disks 17 times. The slowest request took 1.4 s. It is one run, at a peak that the modelled disks set, and says nothing about a limit of the CPUs or a network.

## Causes

**Groups grew without bound** ([OTHER420](bugs/other420-groups-grow-without-bound.md), fixed). They still grow with faults: a failover makes the partner the primary, and a flash drive then gets new groups in
the other direction, up to 256. Each spill to a new pair of hard disks adds some too. Groups are never deleted.

**Small reads stalled for 0.5 s** at each index checkpoint of a hard disk ([SHARE421](bugs/share421-index-checkpoint-closes-admission.md), fixed).

**The checkpoint is slow for minutes after a fault** ([SHARE505](bugs/share505-slow-recovery-from-a-spill.md), open). If migration stops for 2 s, the job spills. Spilled data takes two copies instead of 1.5, and does not migrate until it is cold.
Two spilled checkpoints and the inputs are 97% of these disks, so chunks find no space and the job keeps spilling, at 20 to 100 MiB/s, until its files are deleted.
Requests then take several seconds. After a wipe, the other seven disks also hold the lost chunks until the blank one has been filled, which took 135 s. Once the disks have room, the rate returns to 200 to 260 MiB/s.
This follows from the disks' use and the workers' logs. No run with larger disks confirms it.

**The storage servers' memory is mostly idle buffers.** The buffer pool keeps released blocks, in a list for each thread and size, and a list cannot use another's blocks. So it rises with each new peak of any list, ever more slowly.
Its limit is the reserve (128 MiB for each shard and 64 for each disk) plus 512 MiB. In run 1, the pools of the three servers that never stopped were read from `/proc/PID/mem`:

| Mean of three servers, MiB | Minutes 5-8 | 8-18 | 18-28 | 28-30 |
| --- | --- | --- | --- | --- |
| Idle blocks | 685 | 684 | 695 | 684 |
| All other memory | 332 | 409 | 431 | 424 |

A restarted server climbs from 100 MiB to this level within minutes, because one migration holds up to 512 MiB. The sizing guide lacked that constant part, and now has it.
The old rise from 100 to 246 MiB is probably the same. That server had one disk and one shard, so its reserve could grow from 48 to 192 MiB, which is 144 of the 146. That run was not repeated.

A metadata server takes about 45 MiB more once it has led. Descriptors and threads rise because connections (up to six to each other shard) and decoders start at their first use.

## Wrong guesses and open leads

- That the blank disk of run 1 never got its chunks. The repetition of those faults filled it. But `CodeTableBuilder::StartMoves` does give up a move for good if its target is 90% full at that time. No test shows that.
- In run 2, seven chunks were logged as damaged, each within 75 s after a wipe, and no read failed. Each followed the end of a file, which deletes its predecessor, and a rebuild that met the deletion of its base did record lost blocks ([OTHER500](bugs/other500-rebuild-of-a-deleted-base.md), fixed). No `fsck` ran.
- After faults, the median of the reads and overwrites is 12 ms instead of 2. Their groups have probably moved to hard disks, and stay there.
- The small appends have a p99 of 27 to 72 ms on flash without faults, and 1.6 ms in virtual time. The shared cores are the likely cause; it was not traced.
