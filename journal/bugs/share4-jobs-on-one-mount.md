# SHARE4: one job on a mount starved another

**Found by** a model tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Beside 2,048 AIO reads of another job, a job got 0.08 of its share | The kernel passed on only 1,024 background requests of the mount, in order of arrival, and the waiting ones of one job held them all | The limit is the protocol's maximum, 65,535, and the mount itself keeps at most 1,024 `O_DIRECT` reads of each job in flight |
| A job waited 7.9 s for a file of 2 MiB that a limited job was reading | It waited for the other job's fetch into the mount's cache | A read that finds another job's pending fetch reads for itself |

**Remaining.** The tester's AIO case still misses 0.8 of the share in some runs: 0.70 and 0.83 on a loaded machine. The heavier job now gets 50 MiB/s, as it
did on a mount of its own, but the other gets 26 to 40 in place of 20, so the kernel's limit had also been holding that job back at the disks. Without the
limit for each job, the share was 0.70 to 0.73, on separate mounts too.

A job with over 65,535 requests in flight on one mount still delays the others. The kernel lowers the limit for the mount of a user other than root,
and `fairfs remount` cannot raise it. Jobs that map one file share the kernel's pages, so a page fault can wait for another job's.

**Tests.** `DirectReadLimiterTest`, `test_waiting_asynchronous_reads_leave_room_for_others` and `test_reader_does_not_wait_for_fetch_of_limited_job`.

**Cost.** The mount holds a buffer for each asynchronous write in flight, no longer for at most 1,024. Two jobs that read one uncached file at once may both fetch it. Not measured.

**Since AIO is [synchronous](asynchronous-read-deadlock.md)**, the tester's script gives 0.26, on separate mounts too. Each thread has one read in flight, whatever its queue depth: `fairfs top` shows 1.6 for the
heavier job, whose reads queue for 2 ms. The disks cannot give it more. It needs more threads, or the library.
