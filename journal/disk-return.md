# A disk returns without a restart of its server

## Problem

A failed write or flush, or 30 s without a completed operation, took a disk offline until its server restarted. After a reset of one
SAS link, the administrator had to interrupt the other 23 to 91 disks of that server.

## Options

| Option | Verdict |
| --- | --- |
| Clear the store's failure and continue | Wrong: after a failed flush nothing is known about earlier writes, and the descriptor of a removed device stays dead |
| Start the shard again, as after a restore | Simple, but six disks share a shard, and one bad disk would interrupt the other five at each attempt |
| Keep the failed instance in memory beside a new one | Its timers, caches and descriptor would leak at each failure |
| Destroy the one `ServedDisk`, and open the disk through the start-up path | Chosen |

The cluster sees a restart of that one disk: recovery from the log, a new incarnation, and the rules for a restarted copy. No message or format has changed.

## What destroying a disk needed

The store, the engine and the replicas were written to live until their executor stops, and capture `this` in timers and calls.

- Each disk runs on a `CallbackScope`, which forwards to the shard's executor and transport, and drops every pending callback when it is destroyed.
  That is the contract of a shutdown, which the simulator exercises at each kill. Two calls to the leader use the shard's client, and have guards of their own.
  The disk is not destroyed while a decoder thread works for it.
- A connection counts a request against its limits until the reply, so dropped replies would in the end block it for all disks of the shard.
  `AbandonedReplies` answers them with `kOutcomeUnknown`.
- The device is closed only once its last operation has completed, because a late write would land in the recovered log. A disk with an operation that never ends therefore never returns.
- `close` runs on another thread, since it may block on a dying device. The event loop used to keep a duplicate of each io_uring descriptor forever; the device now owns that watch.
- The shard repeats the closed disk's last report. With silence, a new leader would delay the repair of its chunks by a minute.

## Identity

The start-up path creates a missing file, labels a blank flash drive and formats a blank disk. None of that is right for a disk that is merely away:
the path may lie below an unmounted directory, or name another drive. So a later attempt creates and labels nothing, and compares the uuid of the superblock
before the recovery writes anything. Replacing a disk still needs a restart.

## Delays

A disk that passes the recovery, which writes a checkpoint, and then fails again costs a failover each time. Its delay is 1, 4, 16 s and so on up to an hour.
Doubling would have allowed six failovers in the first minute. An attempt that opens no store is invisible to the cluster, and is repeated after at most 8 s.

The partitions of a flash drive share a descriptor. The failed one closes at once, and the other serves until the attempt.

## Tests

- `DiskSupervisorTest` has the delays, and `DiskReturnTest` scripted cases in the simulator. In the random runs, most `disk_failure` faults now end with the disk's return instead of a restart.
- `test_disk_return.py` uses real processes and a FUSE disk: a missing path, a blank disk, another server's disk, and then the right one.
- Four servers with two hard disks and a divided flash drive each ran `put`, `migrate` and `get` while each of the 12 drives in turn failed its writes, or also failed or blocked its reads.
  No command failed, all data compared equal, `fsck` found nothing, and the cluster was healthy 0.2 to 1.7 s after each fault had ended.
- The same with 10 drives under AddressSanitizer had no report. Nor had 48 simulator seeds under it, with 222 disk failures; 24 of the seeds had migration.
  Without it, 800 further seeds and 150 with migration passed.
- [The guards' cost](load-sources.md#cost) is below the noise of the measurement.
- No physical disk was pulled.
