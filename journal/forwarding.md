# The primary forwards, or the client sends both copies

Forwarding adds a network hop to every write. `experiments/client-sends-both-copies.patch` (against commit 12df063) removes it:
the client sends each write to both members and waits for both. It is for measurement only. Nothing orders overlapping
writes between the replicas, and the second replica never learns that a write is committed, so reads go to the primary.

`tools/data_path_benchmark.py forwarding cpu`, three alternating runs over loopback on 32 cores:

| | Primary forwards | Client sends both |
| --- | --- | --- |
| `main-job-small`, modelled disks, MiB/s | 402-410 | 399-412 |
| `checkpoint-many-disks`, modelled disks, MiB/s | 1,947-1,974 | 1,619-1,711 |
| The servers' cores for that | 9.8-10.1 | 7.1-7.3 |
| Idle 4 KiB write, median in us | 229-259 | 181-183 |
| Idle 64 KiB write, median in us | 353-421 | 297-299 |

The forwarding side of the last two rows is commit daf01a1, which differs only in the benchmark's set-up. Saturated unthrottled
writes were faster with the patch (2,694-3,016 against 1,538-2,465 MiB/s), but [unexplained stalls](data-path-cpu.md) limit that workload.

Wrong guess: that the shorter path would help most with many disks, where latency is the limit. It lost 16% there, for a reason that
we did not find. It saves about 60 us on an idle write, against a flush of 1 ms, and doubles the bytes that a client sends. Forwarding
stays, since it also gives one order of writes without a second round.
