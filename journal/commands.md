# The speed of put, get, fsck and repair

The figures are in [performance-0.1.0.md](performance-0.1.0.md#commands). None of these commands had been timed.
Each figure below is one run on a busy machine with 8 servers, on modelled disks unless stated.

| Gap | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `put` from a pipe | One 4 MiB write in flight | 16 in flight | 147 MiB/s | 402 MiB/s |
| `get` into a pipe | Reading and writing alternated | 16 reads in flight | 476 MiB/s | 441 MiB/s |
| `fsck` of 20,000 small files | One object, and so one seek, for each disk and round | Up to 128 objects or 32 MiB, in order of inode | 27.6 s | 1.3 s |
| `put` of those files, unthrottled | Each file waits for several metadata commits in turn | 256 files in progress instead of 64 | 12.0 s | 5.6 s |
| `get` of those files, unthrottled | The same, with reads | The same | 5.8 s | 3.6 s |

The second change showed no gain by itself: `get` into a file was limited to 488 MiB/s in the same run. It stays because it
overlaps the reads with the consumer.

## Tried without a gain

- 32 and 64 chunks in flight instead of 16, on an idle machine: `put` of 2 GiB took 4.37, 4.38 and 4.41 s, and `get` 2.46, 2.50
  and 2.56 s. A cluster with more disks was not tried.
- Pipes of 1 MiB (`F_SETPIPE_SZ`), with 1 GiB on unthrottled disks: `put` 1.95 and 2.16 s, `get` 2.50 and 2.34 s.

## Open

- A file keeps one matching of disks, so the lost part of one large file has one source disk, and its repair is limited to that
  disk's 128 MiB/s. Many files have up to seven sources.
- One of the runs with the large file had not ended after 85 s, at a load average of 80 and while the program was being
  rebuilt. Its output was lost, and it did not recur.
