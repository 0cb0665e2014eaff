# The storage server's data path on flash

[Partitions](flash-partitions.md) have since replaced the I/O and copy threads of this design.

## Problem

125 blocking ranks must write 7,950 MiB/s in pieces of 64 KiB, with two copies on 8 flash drives. They got 1,720. That target is 127,000 writes
a second, so each drive takes a copy every 31 us, and a write may take 0.98 ms from end to end.

Two virtual machines of 32 cores were used. The *Intel* one (Emerald Rapids) was always busy with compilers, so the benchmark ran there with `SCHED_RR`, and its figures are
single runs of 3 to 5 s that only rank the options. The *EPYC* one was idle, and is about half as fast for each core.

## Roofline

The modelled drive needs 21 us for a copy and 20 us for a flush. So one log must commit at least 2.2 copies with each flush. The CPU's part, from `perf` on the Intel machine:

| For each write, on both servers | Before | Now | Floor |
| --- | --- | --- | --- |
| Copies by the kernel: two receives, one send, and its zeroed pages | 27 us | 27 us | The same, with TCP |
| Copies into the log buffer | 23 us | None | None |
| Copies into the memory that stands for the drive | 15 us | 18 us | A real drive needs as much for alignment, or none with aligned frames |
| Checksums | 6 us | 4 us | 3 us. Each server verifies the payload once, and the log stores the client's checksums |
| The rest of the kernel: system calls, TCP, wake-ups | 32 us | 37 us, and 75 with I/O threads | 4 messages in and 3 out |
| fairfs's own logic | 65 us | 40 us | |

So a copy costs 60 to 85 us where one thread has 31. A drive needs two to three cores, and its state thread can keep only the logic. Wrong guess: that
checksums were computed more than once on the write path. Allocation takes 3%, the index 3%, the fair queue 2.5%, and no function of the logic over 0.7%.

## What each change gained

Intel machine, MiB/s. The first five rows have 8 client threads, and the others the workload's 4.

| Change | Before | After |
| --- | --- | --- |
| A shard for each drive | 1,720 (on another machine) | 2,560 |
| The log shares payloads, and the device gathers them (`WriteGathered`) | 2,560 | 3,060 |
| Copies of 128 KiB or more on other threads | 3,060 | 3,070 |
| Each drive is the primary of half of its writes | 3,070 | 3,930 |
| `vzeroupper` after each checksum | 3,990 | 4,350 |
| One I/O thread for each shard, which also verifies checksums | 4,680 | 6,360 |
| Up to three | 6,360 | 6,510 |
| Only copies of 384 KiB or more on other threads, against 128 KiB and against none | 6,740; 6,820 | 7,000 |

**Roles.** A segment pairs each disk with one partner, and a file keeps that matching for 16 segments. A primary needs about twice the CPU time of a secondary, so half of the shards were saturated while
the others polled. Averages over a second hid that; the sign was a steady p99 of 10 ms with 0.6 ms spent inside the servers. Flash pairs now appear in a layout in both directions. Hard disks keep one, which their streaming reads need.
A segment that moves still gets one direction.

**Vector registers.** ISA-L 2.30 has no `vzeroupper`. After a checksum of 4 KiB, 19 calls of `exp` between SSE copies took 5,500 ns in place of 200. The profile showed it only as small peaks in the
functions that follow a checksum. Processors without AVX-512 take another routine, and gain nothing.

**Gathering.** Frames are not aligned, so `O_DIRECT` still needs one copy, which the device now makes. Aligning each payload would save it, at 4 KiB for each record: 6% of the drive's space, bandwidth and endurance. That was not built.
Slices still end at multiples of 2 MiB, as they did with buffers. Without that cut, four fairness tests on hard disks failed (a wait of 2.15 s, a rate of 93% for 95%), so those scenarios are sensitive to small changes of timing.

## One log with I/O threads, or several logs

Several logs were emulated by drives with a part of the bandwidth and a shard each. That flatters them, because the real drive's flushes would be shared. `lab-burst.toml` without its readers, for 5 s, on the EPYC machine:

| Design | MiB/s | Cores of the servers | Of the clients |
| --- | --- | --- | --- |
| One log, no other thread | 2,707 | 9.0 | 4.8 |
| One I/O thread | 3,049 | 14.9 | 5.9 |
| **Two** | 3,096 | 16.5 | 6.2 |
| Three | 3,045 | 16.5 | 6.0 |
| Two, and no copy threads | 3,220 | 16.1 | 6.4 |
| Two, and no busy polling | 3,087 | 15.2 | 6.1 |
| Two, with a lead time of 400 us; of 40 us and slices of 256 KiB | 3,118; 3,096 | 16.4; 16.7 | 6.1; 6.2 |
| Two logs for each drive, and no other thread | 4,276 | 15.1 | 8.0 |
| Three logs | 3,701 | 17.9 | 6.4 |

One log was chosen from the Intel figures and from the model, in which several logs pay a seek and a flush for nearly every record. **On the EPYC machine that was the wrong guess.** A wake-up is so expensive there
that 15% of the machine's time is in the scheduler, and a shard's thread stays 80% busy with I/O threads. Two logs need a quarter less CPU time for each byte. They also need slots that are parts of a drive, in the
configuration, status, repair and the disk model, and were not built. Even the first row takes 5.6 s of CPU time for each GiB, so 32 such cores end at 5,800 MiB/s.

An idle write of 64 KiB on the Intel machine took 402 us before and 223 us after these changes and those of [the transport](io-threads.md), in one run each. A power loss of one of 4 flash servers at full load stalled writes for 0.9 s.

## Result

Three alternating runs on the EPYC machine, of be2603d and ff7ccbb, with `lab-burst.toml` cut to 8 s and `main-job.toml` to 10 s.

| | Before | After | Target |
| --- | --- | --- | --- |
| `lab-burst`, MiB/s; p99 | Could not run | 2,900 and 3,195; 6.7 and 6.0 ms. The third run failed while it migrated its input | 7,950; 5 ms |
| Its CPU time for each GiB | | 7.9 to 8.0 s, four times the relay's, which moved 10,800 to 11,200 MiB/s | 1.4 times |
| An idle write of 64 KiB | 332 to 367 us | 314 to 352 us | 150 us |
| `main-job`, MiB/s; the worst job's read p99 | 2,930 to 2,973; 15.8 to 20.3 ms | 2,957 to 2,997; 17.0 to 18.4 ms | 3,150; 15 ms |
| Its servers' cores | 17.0 to 17.5 | 15.8 to 16.7 | |

The relay shows that the machine is not the limit. The hand-overs between threads and the logic for each write are.

## Without io_uring

The threads that block on the disk now also gather its writes. They start on demand, and their limit, which is the disk's queue depth, rose from 4 to 32. A flush still waits for a turn of the loop after its writes.
Disks in memory use neither io_uring nor those threads, so the figures above say nothing about this path, and no real flash drive was available to measure it.

## Open

- The read path copies on other threads, but still verifies each block and computes the reply's checksum on the shard's thread.
- All writes pause for 20 to 100 ms a few times in a run. The cause was not traced.
