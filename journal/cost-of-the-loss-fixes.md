# What the fixes of losses and of the map's distribution cost the main job

Release 0.4.0 (dcd51d5f) and f9334bff ran alternately on one 32-core virtual machine with modelled disks. No run had a mismatch or an error.

| Run | `main-job`, MiB/s | Its worst reader's p99, ms | `lab-burst`, MiB/s | Its reads' p99, ms | Waits for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, 1 | 3,009 | 14.3 | 4,675 | 37.3 | 133 |
| 0.4.0, 2 | 1,913 | 45.5 | 3,932 | 25.8 | 537 |
| 0.4.0, 3 | 2,202 | 35.5 | 4,894 | 23.6 | 318 |
| f9334bff, 1 | 2,998 | 14.8 | 5,319 | 33.0 | 13 |
| f9334bff, 2 | 2,444 | 28.6 | 4,479 | 60.5 | 248 |
| f9334bff, 3 | 2,851 | 21.7 | 4,509 | 24.7 | 98 |

The host's noise exceeds any difference, so this shows neither a gain nor a loss. The fixes were measured only together, and only through the library.
The largest known cost is on mounts: rereading a mapping of over 1 GiB is about 200 times slower (OTHER705). Each bug's file has its other costs.
