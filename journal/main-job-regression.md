# The main job lost 7% between releases (open)

## Problem

`main-job` on real processes, on 32-core virtual machines. Rows of one group alternated. Steal is in core-seconds for each run.

| Group | Commit | Checkpoint, MiB/s | Disks busy | Steal |
| --- | --- | --- | --- | --- |
| 1 | c1e1159 | 2,985, 2,992, 2,989 | | 3-6 |
| 1 | 7364eb2: moves, old scheduler | 2,853, 2,895, 2,813 | | 13-91, with other workloads |
| 2 | 69639da: new scheduler | 2,911, 2,946, 2,952 | 96-97% | 4-11 |
| 2 | 69639da with the change of 6b38ee9 | 2,976, 2,953, 2,982 | 97% | 4-10 |
| 3 | c1e1159 | 3,000, 3,004, 2,988 | | 1-3 |
| 3 | 30a59c8 | 2,906, 2,798, 2,711 | | 1-3 |
| 4 | 1722fdc | 2,456, 2,527, 2,505 | 88-93% | 116, 61, 10 |
| 4 | 7fdaa6b | 2,444, 2,615, 2,800 | 86-95% | 143, 17, 8 |

## What is known

The loss appeared between 69639da and 1722fdc. The disks idle more, and CPU use has not grown. Runs of 8 s in virtual time do not show it,
so it either starts later in the run or needs real timing.

The candidates are 80fd2cd (the order of read-ahead and of queued writes, and a longer elevator sweep), 7e3c716 (the triggers of moves) and
b8ec7f5 (writers poll the leader). None has been reverted alone. A first guess, the scheduler constants of 3e38cf3, was wrong: 1722fdc precedes them.
