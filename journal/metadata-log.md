# The metadata log

## Problem

Metadata must fail over within seconds, hold 100 million files, and reach 50,000 creates/s and 200,000 stats/s. Earlier
trials gave 5,000 creates/s with one etcd transaction for each file, at about 1 KB of etcd's memory for each, and a 10 s failover
with PostgreSQL. So etcd holds only a short log, and the state is in RocksDB.

## Decisions that were reasoned, not measured

- **The log holds writes, not operations.** Followers run no file system code and cannot diverge, and the leader may use its clock, random
  numbers and disk loads. The cost is a larger log, which LZ4 reduces.
- **The log is the election.** An append is a compare-and-swap on the head and also renews the lease. etcd's own leases
  are whole seconds and would still need that compare-and-swap for fencing.
- **One append in flight.** A batch is whatever arrived during the previous append, so there is no delay to tune.
- **RocksDB has no write-ahead log.** The etcd log is trimmed only behind a majority's flushes.
- **Failed mutations are recorded.** Otherwise a delayed duplicate of a failed `rmdir` could succeed later.
- **A listing cookie is a hash of the name**, so an entry is one key. The cost is random inserts and unsorted listings.
- **Truncations to the same size share one generation**, or 2,000 ranks with `O_TRUNC` would run 2,000 rounds in series.

## Measurements

`tools/metadata_benchmark_main.cc`, on a shared 32-core virtual machine. Other load varied between runs (load average 15 to 49), and
most lines are single runs of 2 to 12 s, so differences below about 25% mean little.

| Version | Open and close/s | Stats/s, 10,000 files | Stats/s, 160,000 to 600,000 files |
| --- | --- | --- | --- |
| e68d921: a `std::map` for each batch, glibc's allocator | 25,300 | 121,000 | 70,000 |
| The same with tcmalloc | 32,900 | | |
| One hash table of pending writes and a coalescing RocksDB writer, glibc's allocator | 25,200 | | |
| The same with tcmalloc | 44,800 | 186,000 | 80,000 |
| 33a0749: jemalloc, and a prefetch that follows an entry to its inode (3 runs) | 29,800 to 35,100 | 135,000 to 201,000 | 75,000 to 100,000 |
| The same with transparent huge pages (2 runs) | 26,400 to 34,600 | 150,000 to 162,000 | 62,000 to 102,000 |

etcd was not the bottleneck, as we had feared: its members used about 60% of a core each, and the leader's one thread 100%. In the
first profile, glibc's allocator took 28% of that thread and the maps about 13%. Removing the maps gained nothing until the allocator
was replaced too.

tcmalloc had the best single run. We chose jemalloc because the `fairfs` program forks, and to our knowledge gperftools installs
no fork handlers on Linux. The two have not been compared under equal load.

## What failed in the first version

- The chained prefetch saves one execution of each uncached stat, but its gain is within the noise.
- The later profile is flat and led by cache-table accesses, so we guessed TLB misses. Huge pages changed nothing.
- Rates did not hold at 20 million files: 22,000 `mknod`/s, 12,000 open and close/s, and 18,000 to 23,000 uncached stats/s, at a load average of 49.
  That state was not profiled. Candidates are RocksDB reads on six threads, first use of the block cache's memory, and compaction.
- An open and close is two mutations and about nine key writes, six of them for the handle and the recorded replies.
  Reaching 50,000/s probably needs cheaper records for those, and 200,000 uncached stats/s needs reads on several threads.
- While the 20 million files were created at the lowest priority on six busy cores, etcd calls timed out for over 10 s and the leader changed twice.
  No request failed, and the longest took 11.4 s.

## Making the leader's thread cheaper

On an idle machine the first version made 35,000 to 40,000 creates/s at 24 to 27 us of the leader's thread each. That
thread waited for memory: a cache hit followed four pointers, and each pending write was three allocations that were
freed when cold. For stats, 38% of it was socket work. RocksDB's writer thread was saturated too.

Each row adds to the previous one. Figures are microseconds of the leader's thread for each operation, from one to three
runs of 1 to 2 s below 400,000 files. Runs of one binary differ by up to 40%, so only large differences count.

| Change | Open and close | `mknod` | Stat of 10,000 | Stat of all |
| --- | --- | --- | --- | --- |
| None | 26.6 | 13.8 | 6.3 | 12.6 |
| Skip list insertion hints; 512 KiB of a batch for each job | 27.2 | 16.2 | 6.5 | 8.8 |
| The cache is a ring buffer; the ordered index is built only for scans | 22.3 | 11.1 | 4.3 | 5.5 |
| Connections on a second thread | 22.1 | 13.0 | 3.1 | 6.1 |
| Pending writes in one arena for each batch | 18.0 | 10.2 | 3.9 | 4.6 |
| Huge pages for the cache; 16 readers; a block cache of 64 MiB, not 1 GiB | 19.4 | 10.2 | 3.9 | 4.3 |
| One wakeup for all reads of a turn; slices of 192 requests; 384 KiB | 15.5 to 19.3 | 7.6 to 10.5 | 2.6 to 3.7 | 2.9 to 4.1 |
| Slices of at most 0.4 ms; 320 KiB | 11.5 to 15.7 | | 1.9 to 3.1 | 2.2 to 3.0 |

The first and the next to last row, alternating three times: 35,000 to 40,000 against 42,000 to 47,000 creates/s,
159,000 to 162,000 against 266,000 to 372,000 stats/s of 10,000 files, and 73,000 to 113,000 against 243,000 to 337,000 of all.
The leader was then a quarter idle during creates, waiting for commits, which it noticed only between slices; hence the last row.

At 20 million files an uncached stat cost 43 us in RocksDB on a busy machine, so six readers could not reach the target.
A tenth of that was page faults of the large block cache.

### What failed or remains

- The second thread shows no gain for creates on 16 connections. For 2,000 new connections the leader's time for each
  fell from 96 to 140 us to 15 to 58 us, measured with all changes together.
- Appending to etcd's leader, not to any member (kept later; see everyday-speed.md), gained nothing on loopback:
  45,000 to 63,000 creates/s and a p99 of 18 to 23 ms in six runs. It saves a round trip, so try it on a real network.
- The first write to each huge page of the ring stalls the leader for 10 ms on this virtual machine, until the ring has
  wrapped once. With small pages, six runs gave 30,000 to 53,000 creates/s and a p99 of 20 to 30 ms, and one first pass
  over 23 million files gave 85,000 stats/s. A lone open took 2.5 to 7.4 ms in those runs, against 1.4 to 3.4 ms before, so
  the comparison is inconclusive, and huge pages stay.
- An open during a storm waits for about one and a half commits, and its p99 lies on both sides of 20 ms. Two appends in
  flight would shorten that.
- Rates that last through many compactions were not measured on an idle machine.
- `OneJobsBacklogDoesNotDelayAnotherJob` passed only if its one load missed the test store's random 5 ms delay, so
  unrelated changes broke it. It now disables that delay and keeps its bound.
