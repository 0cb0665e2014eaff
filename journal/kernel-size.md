# The kernel's size and pages, second design

leases.md chose a kernel size of 2^62 whenever a second descriptor wrote a file. I read `fs/fuse`, `fs/read_write.c` and `fs/ioctl.c` of
Linux 6.12 for what that cannot hide. Measurements are from an 8-core virtual machine with Linux 7.3 and -O1 builds.

## What the kernel does without a request

| Function | Use of `i_size` |
| --- | --- |
| `do_vfs_ioctl` | Answers `FIONREAD` for every regular file |
| `fuse_update_get_attr` | Answers `AT_STATX_DONT_SYNC` |
| `generic_write_checks` | Makes it the position of an append, and compares that with `RLIMIT_FSIZE`, before the request. A successful reply can only add its count |
| `fuse_dio_lock` | Locks the inode exclusively, until the reply, for a write past it. A waiter does not look again |

One number serves all four. So at any moment either the next extending writes can run in parallel, or those calls are right.

## Options

| Option | Result |
| --- | --- |
| The real size whenever no write is in flight | Rejected. After each barrier all ranks would queue for the exclusive lock. |
| The real size plus a margin | Rejected. The answers are as wrong but look plausible, and another node can write past the margin, which gives a false end of file. |
| A kernel inode for each writer | Rejected before: shared mappings. Each would also need every other writer's size. |
| Acknowledge an extending write early | Rejected. It would not be durable. |
| The real size, except for a crowd or after writes have waited for each other | Chosen. |

A crowd is 8 writable handles, or 8 mounts that hold the lease of a file with a writer. The mount sees a waiting writer as a thread in state D.

Strided writes of 64 KiB to a new file on 8 modelled disks, in MiB/s, with the builds alternating and 0.6% steal time:

| Mounts x ranks | Before | Exact while other mounts write | Also unbounded after three overlapping writes (final) |
| --- | --- | --- | --- |
| 1 x 2 | 44 to 51 | 44 | 44 to 53 |
| 1 x 4 | 83 to 116 | 87, 96 | 87 to 101 |
| 1 x 32 | 259 to 303 | 271, 286 | 281 to 289 |
| 2 x 1 | 45 to 59 | 22, 27 | 44 to 49 |
| 4 x 1 | 79 to 105 | 34, 40 | 85 to 92 |
| 4 x 8 | 241 to 305 | 261, 283 | 272 to 291 |

| Benchmark | Before | After |
| --- | --- | --- |
| `mount_benchmark.py main-job`, one mount, 9 runs | 356 to 391 | 365 to 399 |
| `mpi_benchmark.py`, `pieces` | 237, 244, 238 | 235, 233, 249 |
| `mpi_benchmark.py`, `mpi-io-8` | 259, 244, 231 | 239, 230, 218 |

I attribute the last row to mounts that got the lease while the other ranks were opening the file, and now give it up at once. Two later pairs, with other changes in between, gave
237 and 254 before, and 247 and 237 after. Their restart read at 271 and 252 before, and 204 and 217 after; I have not looked for the cause.

An `RWF_APPEND` that would set the position near 2^62 does reach the mount, so it gets `EINTR` once the size is exact. I did not do that
for `O_APPEND` set by `fcntl`: stdio does not repeat an interrupted write, so `fdopen(fd, "a")` would lose data to correct a position that it seldom uses.

The exact size has a cost. The offset no longer shows an `RWF_APPEND`, and the mount cannot read the flags of AIO and io_uring calls. Such a
write at the end of a shared file now succeeds only if its range is empty, and makes the size unbounded. Three versions of that lost 1 of 60 records:

- The size became unbounded after the reply, so the next append still took the exact one.
- An earlier size counted as an end only for 50 us after its change. It failed in 1 of 10 loaded runs.
- It counted until the opener's runnable threads had run. It failed in 2 of 68, with requests that arrived 0.5 and 10 ms after the change. I did not find what delayed them.

It now counts for 1.5 s, at the price of `EAGAIN` for an overwrite at that offset. That passed 189 of 189 such runs.

Tracing this showed that `fuse_direct_IO`
truncates the file to `i_size` after a failed extending write, which would remove other clients' appends. The mount refuses that request.

## A late write-back

A write-back with joined changes relied on the lease until it arrived, and a paused mount overwrote 4 of 4 later bytes of another client.

| Option | Result |
| --- | --- |
| Never join | A million requests for 4 MiB of small integers. |
| A byte mask in the request | Not built. The primary would have to read and merge. |
| A deadline in the request | Not built. It needs each server's clock. |
| A version limit in the request | Chosen. The append's condition "no data here" becomes "no data from this version on". One more round trip. |

My first two tests passed without the fix. Paused storage servers had the write in their sockets already, and without metadata servers the mount does not join.

## Stale pages during a pause

A load from a mapped page runs no kernel code, and FUSE has no timer that drops pages. So when a whole node resumes, nothing can run before
its programs do. The agent now waits on a `CLOCK_BOOTTIME` timer instead of polling every 250 ms; I could not suspend a machine to test that.

While checking this I found that a pause of the main process alone left pages stale for the whole pause: with 1,000 dirty pages, but not with 300.
`invalidate_inode_pages2_range` waits at the first dirty page, so each needs a thread of its own, and the agent had 512.
With 24,000 threads, 4,000 pages were locked in time and 8,000 were not, and the machine stopped answering during or soon after a run with
16,000. So the limit is 6,000 threads. With that, 1,000 pages are locked, and 4,000 were not on a loaded machine.
The complete fix is for the agent to accept write-backs while the main process is silent, and to hand them over in order. I did not build it.

## Outside suites

| Suite | Result |
| --- | --- |
| pjdfstest, mounted with `dev,suid` | All 8,798 checks pass |
| fsx, 60 s each: alone; with `-e 1`; through io_uring while another mount opens and splices the file | 9,772; 13,685; 5,919 operations pass |
| fsx in a file of up to 12,000 bytes while another mount changes the first 1,000 by `pwrite` and a mapping | 1,320 operations and 926 checked writes pass |

For the last row I kept fsx's operations above byte 1,000, and turned `fallocate` and `copy_file_range` off. Its checks of the size and of the zeros after the end were on.
