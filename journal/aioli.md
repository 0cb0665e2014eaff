# Aggregation: what fairfs takes from aIOLi

## Problem

A checkpoint arrives at each disk as 64 KiB pieces from hundreds of ranks, in no order. Served in arrival
order and in place, each piece costs a seek: we measured 9.4% of the disks' streaming limit.

Unless marked as real, the figures here come from `engine_benchmark`: the production engine, fair queue and
store in virtual time, on reference disks (128 MiB/s, 4.5 ms seek, 1 ms flush), with 0.1 ms for each network
hop and no CPU cost. Each is one run with seed 1. Percentages are of the streaming limit, with two copies
of each write. `workload_model` has since replaced that program.

## Taken and changed

| aIOLi (as it survives in AGIOS) | fairfs | Why |
| --- | --- | --- |
| One sorted queue for each file | One for each job and file, below the fair queue | aIOLi has no weights |
| Sorts writes so that the head moves less | Sorts writes so that lagging ranks go first and the log is nearly in file order | The log makes any order sequential; order matters for reading back |
| Merges touching requests, at most 16 | Any writes share a log slice and a flush; reads merge by disk address | File neighbours are on other disks |
| A growing quantum for each file | The fair queue's quantum, cut into preemptible slices | A small read must not wait for a quantum |
| Waits 0.9 ms for a missing neighbour | Delays a flush for returning writers, if that has been seen to pay | A gap costs nothing in a log; a flush does |
| No bound on overtaking | A write goes first after 4 times its job's mean wait (100 to 500 ms) | Lowest-offset-first starves a high offset |

Operations of four or more fragments go in order of their `ordering_key`, not offset, so that all disks
finish the same operation together. The threshold is not two, because most 47,008-byte records have two
fragments.

## Each mechanism alone

16 disks, 500 writers that pause for 5 ms on average, then 320 readers of 128 KiB
(`--seconds 4 --think_ms 5 --readers 320 --segment_mib 128 --run_mib 64`).

| Configuration | Write | Read back |
| --- | --- | --- |
| Default | 94.8% | 86.9% |
| No merging (one device write and one flush for each request) | 32.1% | 84.0% |
| No sorting (of writes or reads) | 94.7% | 14.2% |
| No read-ahead | 94.8% | 38.5% |
| No waiting | 94.8% | 86.9% |
| Fixed waiting | 94.9% | 87.8% |
| Arrival order in place | 9.4% | not measured: the file fitted in the cache |

So the log and merging give the write speed, sorting gives the read speed, and waiting does nothing for a
backlogged disk, which never has to choose between flushing and idling.

## Fixed against adaptive waiting

Waiting matters only on a disk with an empty queue. MiB/s:

| Load | None | Fixed 0.9 ms | Arrival rate (dropped) | Return time (default) |
| --- | --- | --- | --- | --- |
| One writer, 64 KiB, 2 disks | 33 | 27 | 33 | 33 |
| 32 writers, 4 KiB, 8 disks, 0.3 ms hops | 42 | 33 | 42 | 42 |
| 16 writers, 4 KiB, 2 disks, 8 ms flush | 3.8 | 6.6 | 4 | 6.7 |
| 31 writers, 64 KiB, 24 disks | 617 | 615 | 617 | 616 |
| The same with an 8 ms flush | 149 | 151 | 150 | 148 |
| 500 writers, 16 disks, 8 ms flush | 806 | 806 | 806 | 798 |

Our first adaptive rule waited while the mean interval between arrivals, times the records waiting, was below
the flush time. It never gained anything. The third row shows what it missed: writers split into two groups
that alternate, each waiting for two flushes. Their arrivals come in bursts, so the mean interval is long
although the next burst is 0.3 ms away. `CommitDelay` instead measures how soon after a flush of n records
the next n arrive. It gets the gain of fixed waiting without its loss of a fifth for a lone writer. It costs
1% in the last two rows.

## The baseline

`policy = "in_place"` serves requests in arrival order, one device operation for each, without read-ahead.
Before each write that does not continue the previous one in its file, it reads the block before the end of
the log. That is one backward seek, followed by a contiguous write: the work of a seek to a home position,
while the data stays in the log and stays correct. Writes still share flushes, there is no journal and no
read-modify-write, and the read cache stays on, all of which favours the baseline. With 10 small reads a
second on each disk it gives 9.0% and a read p99 of 384 ms, against 84.3% and 10.9 ms.
