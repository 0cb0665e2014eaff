# Quotas, find and purge, and metadata weights

## Quota charges

Each operation used to adjust the quota itself, and links and attributes were forgotten. One function now computes an inode's charge,
and an operation replaces the old charge with the new one.

Existing inodes had no group charge. A flag in each inode would have sent every inode through etcd's log during the upgrade. Instead the
counters hold the range of file ids that still have the old charge, and the leader advances it in the background, rewriting only
the inodes that have attributes.

A project is a field that new entries inherit, as in XFS. Computing it from the ancestors would need no `EXDEV`, but a rename would then
have to move the usage of a whole subtree in one transaction.

## Find and purge

| Option | Why not, or why |
| --- | --- |
| Scan the inode table in order | Fastest, but an inode has no name, and the cost is that of the whole file system for any subtree |
| Scan a snapshot on a follower | Spares the leader, but a purge must test each file again on the leader |
| A walk that the leader runs and remembers | Needs recovery after a failover, and its own throttle |
| Stateless pages of 256 entries, driven by the client | Chosen: retries, permissions and the fair queue apply as to any request |

Only the last was built. A page's inodes are prefetched together on the reader threads; listings now do the same, where they used to
block the leader for each inode. The cookies are hashes, so the client splits a large directory into ranges that run in parallel.

With `tools/scan_benchmark.py --files 100000`, an `-O1` build and a load average of 100 on 32 cores, one run gave these files for each
CPU second of the leader's thread: find 294,000 after a restart and 392,000 again, purge 59,000. Jobs of weights 1 and 4 completed 9 and 38 scans.
The purge's profile is flat: 21% for reading entries (twice if the inodes must be prefetched), 12% for looking up locks of deleted files, and
about 6% for searching the transaction's own writes. The last two were removed; the machine's noise was larger than that gain.
At `-O2` and a load average of 320, a purge of 150,000 files then took 17.6 us of the leader's CPU time for each (57,000 a second).

## Weights

The leader served jobs in round-robin order, one request each. A page of a scan costs as much as dozens of lookups, so the queue now charges
the records accessed. A count is repeatable in the simulator, which measured time is not.

Dividing each log entry by weight relative to the heaviest job was rejected: a job of weight 2,000 that creates one file for each entry would
hold a job of weight 1 to 160 bytes. Lighter jobs are limited only once a heavier one has filled its 320 KiB.

Two wrong turns: weights were first read only when a request arrived, which gave an account of three jobs 75% instead of 50%; and a test measured
until the last reply of the heavy job, so that a few slow prefetches made a share of 80% look like 51%.
