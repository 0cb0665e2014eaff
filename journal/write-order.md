# The order of a job's queued writes

## Problem

`main-job` fell from 3,000 MiB/s at c1e1159 to 2,444-2,906. The disks idled more, CPU use had not grown, and runs of 8 s in virtual time
showed nothing.

| Group | Commit | Checkpoint, MiB/s | Disks busy | Steal, core-seconds |
| --- | --- | --- | --- | --- |
| 1 | c1e1159 | 2,985, 2,992, 2,989 | | 3-6 |
| 1 | 7364eb2: moves, old scheduler | 2,853, 2,895, 2,813 | | 13-91, with other workloads |
| 2 | 69639da: new scheduler | 2,911, 2,946, 2,952 | 96-97% | 4-11 |
| 2 | 69639da with the change of 6b38ee9 | 2,976, 2,953, 2,982 | 97% | 4-10 |
| 3 | c1e1159 | 3,000, 3,004, 2,988 | | 1-3 |
| 3 | 30a59c8 | 2,906, 2,798, 2,711 | | 1-3 |
| 4 | 1722fdc | 2,456, 2,527, 2,505 | 88-93% | 116, 61, 10 |
| 4 | 7fdaa6b | 2,444, 2,615, 2,800 | 86-95% | 143, 17, 8 |

Wrong guesses were the scheduler constants of 3e38cf3, the triggers of moves, and the longer elevator sweep. Each candidate switched off alone,
on real processes, one run each with a steal of at most 1.5:

| Switched off | MiB/s | Writers waited for older files |
| --- | --- | --- |
| Moves | 2,632 | 13% of the time |
| The longer sweep and the initial phase of the run clocks | 2,709 | 9% |
| The segment window of 80fd2cd | 2,939 | Never |
| All of them | 2,964 | Never |

80fd2cd let a low offset overtake only from the segment before that of the oldest write. A rank that fell further behind lost its priority, and
then had the longest wait on every disk. After 6 to 12 s the stragglers were a whole file behind, and all other ranks waited for them. A real
checkpoint, which ends with its slowest rank, would lose the same time. `workload_model` missed it because its runs were short and it had no
limit on the files that a writer may run ahead.

## Options

The window existed for ranks that write regions of their own. For them a low offset says nothing about lag, and the first ranks took the disks.
What both patterns have in common is that a rank lags if it has written less than the others. So each write now carries the number of bytes
that its handle has written before it. Percent of the limit, in virtual time:

| Order within a file | `main-job` | `write-segmented` | `read-segmented-both` | `write-drifting` | `read-drift-20ms` |
| --- | --- | --- | --- | --- | --- |
| Offset, within the window | 80.7 | 88.8 | 75.3 | 88.5 | 86.1 |
| Offset | 87.9 | 84.6 | 56.1 | 88.7 | 86.7 |
| **Bytes written, then offset** | The same order as by offset | 89.9 | 75.6 | 88.7 | 86.7 |

The first row's last four figures are from [restart-reads.md](restart-reads.md). Threads that share one handle are served in the order of
their calls, not by offset; we did not measure that case.

## What remains

At a steal of 1 to 3 core-seconds, 7fb4dee got 2,937, 2,951 and 2,961 MiB/s; c1e1159 had 2,985 to 3,004 on other machines of that type. Under heavy steal the gap
is wider, and the slowest requests are twice as long. Alternating, with the steal of each run in parentheses; the last figure of 651a974 includes a further workload's steal:

| Commit | Checkpoint, MiB/s | Slowest request, s |
| --- | --- | --- |
| c1e1159 | 729 (1,272), 967 (749), 2,371 (122) | 6.6, 5.0, 1.8 |
| 651a974 | 589 (763), 794 (641), 2,145 (96) | 10.3, 12.3, 3.5 |
