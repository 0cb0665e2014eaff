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

## What failed or remains

- The chained prefetch saves one execution of each uncached stat, but its gain is within the noise.
- The later profile is flat and led by cache-table accesses, so we guessed TLB misses. Huge pages changed nothing.
- Rates do not hold at 20 million files: 22,000 `mknod`/s, 12,000 open and close/s, and 18,000 to 23,000 uncached stats/s, at a load average of 49.
  That state was not profiled. Candidates are RocksDB reads on six threads, first use of the block cache's memory, and compaction.
- An open and close is two mutations and about nine key writes, six of them for the handle and the recorded replies.
  Reaching 50,000/s probably needs cheaper records for those, and 200,000 uncached stats/s needs reads on several threads.
- While the 20 million files were created at the lowest priority on six busy cores, etcd calls timed out for over 10 s and the leader changed twice.
  No request failed, and the longest took 11.4 s.
