# SHARE4: one job on a mount starved another

**Found by** a model tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Beside 2,048 AIO reads of another job, a job got 0.08 of its share | The kernel passed on only 1,024 background requests of the mount, in order of arrival, and the waiting ones of one job held them all | The limit is the protocol's maximum, 65,535, so the scheduler sees every job's requests |
| A job waited 7.9 s for a file of 2 MiB that a limited job was reading | It waited for the other job's fetch into the mount's cache | A read that finds another job's pending fetch reads for itself |

**Remaining.** A job with over 65,535 requests in flight on one mount still delays the others. The kernel lowers the limit for the mount of a user other than root,
and `fairfs remount` cannot raise it. Jobs that map one file share the kernel's pages, so a page fault can wait for another job's.

**Tests.** `test_waiting_asynchronous_reads_leave_room_for_others` and `test_reader_does_not_wait_for_fetch_of_limited_job`.

**Cost.** The mount holds a buffer for each asynchronous request in flight, no longer for at most 1,024. Two jobs that read one uncached file at once may both fetch it. Not measured.
