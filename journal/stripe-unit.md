# The stripe unit, and the log against writes in place

`tools/data_path_benchmark.py stripe-unit in-place`: three runs of 4 s on a 32-core machine, as ranges. The first cases of the
two suites ran at the same time. All rows use 8 modelled disks, except the last two of the first table.

| Stripe unit | 64 KiB | 256 KiB | 1 MiB |
| --- | --- | --- | --- |
| Checkpoint of 64 KiB writes, MiB/s | 403-408 | 406-412 | 402-404 |
| Its p99, ms | 119-143 | 94-104 | 98-103 |
| Restart read, MiB/s | 764-788 | | 781-797 |
| Its p99, ms | 76-98 | | 109-125 |
| 1 MiB writes on unthrottled disks, MiB/s | 1,430-1,568 | | 1,384-1,736 |
| The servers' cores for those | 3.4-3.7 | | 2.8-3.2 |

Wrong guess: that a large unit would slow the checkpoint by crowding adjacent ranks onto one disk. With 31 writers for
each disk, bandwidth does not depend on the unit. A large unit saves a fifth of the servers' CPU time for each byte of large writes, and
lengthens the restart read's tail. The default stays: the largest unit that the application's writes fill.
Few writers for each disk, where a small unit should matter most, were not measured.

| `main-job-small.toml`, both in arrival order | Log | In place |
| --- | --- | --- |
| Checkpoint, MiB/s | 412-416 | 46-47 |
| Read p99, ms | 39-49 | 1,750-1,790 |

`in_place` charges a seek for each write that does not continue the previous one, and does not sort, so it is a lower bound for
a store that updates in place. Ceph, behind an elevator, reaches 167 MiB/s ([peers](peers.md)). The baseline keeps its data in the
log, so it says nothing about read-back. The log reads back at 75-78% of the limit, which bounds what any layout could gain
there at a third. The log stays.
