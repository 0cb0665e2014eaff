# Large calls and read-ahead through the mount

All figures are from eight modelled disks (limits: 512 MiB/s written, 1,024 MiB/s read) on a 32-core virtual machine with a load average
of 30 to 600 from other work. They rank the options, but understate every row that needs CPU time or many wake-ups.

## Large calls

`strace` showed Open MPI's aggregator writing 16 MiB and reading 32 MiB at a time. The kernel sent each call as serial requests of 1 MiB,
so one pair of disks worked at a time.

| One fio writer, three runs | MiB/s |
| --- | --- |
| Calls of 16 MiB in serial requests of 1 MiB, as before | 99, 91, 87 |
| Calls of 16 MiB in one request (chosen) | 265, 278, 287 |
| Calls of 32 MiB in one request | 254, 287, 261 |
| Calls of 16 MiB through `io_submit` with `O_DIRECT`, in parallel requests of 1 MiB | 239, 269, 245 |

The last row is the call that a preload library would make, so one would give kernels before 6.13 most of the gain. None was built: it would miss
static programs and need a change to every job script. Such kernels have write-behind, which is now also a setting of a mount or directory.

A blocking call cannot reach the limit: 16 MiB take 31 ms on the disks, which idle while the call is copied and sent and while the reply returns.
The aggregator's calls took 50 to 58 ms.

libfuse 3.14 caps `max_write` at its own buffer, so the mount reads `/dev/fuse` itself and edits the reply to `FUSE_INIT`. A write of 8 MiB or more
keeps the receive buffer in place of a copy.

## Read-ahead

With eight aggregators Open MPI does not aggregate the restart at all: each rank reads its own rows, 24 KiB apart, 96 in a plane. A predictor of one
stride would stall at every plane, so it also learns the length and distance of the runs. The blocks go into the cache that the contents lease covers.

| Step | Result |
| --- | --- |
| Predictor alone | No gain: 13,776 of 13,776 reads missed. A node that has just written a file gives up the lease at the next open |
| A regular reader acquires the lease in the background | 638 of 36,800 reads missed, but still 116 MiB/s. Half of the mount's CPU time went to the first touch of 256 MiB of cache |
| A file too large to keep retains only three windows | First touches fell to 4% of the mount's time; 101 to 163 MiB/s, with 7 requests in flight and mostly idle disks |

So that row is still far from its target on this machine. The main cause was found later, in the predictor: see [restart reads](restart-reads.md#mpi-programs). One FUSE round trip
for each row remains. Serving such reads from the kernel's page cache would remove it, and has not been tried.

One fio reader of 1 MiB blocks got 244, 592 and 531 MiB/s with read-ahead (the first run touched the buffers for the first time), and 175, 186 and 177
with `O_DIRECT`, which bypasses it. The 47,008-byte pieces of `tools/mpi_benchmark.py` read at 323 to 387 MiB/s before and 311 to 512 after, within the noise.
