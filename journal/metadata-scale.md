# The metadata leader on thousands of disks

Unless stated, figures are single runs on a 32-core machine with a load average of 60 to 120, at real-time priority, so they are indications. Three real metadata servers and etcd
members ran on tmpfs without authentication. `metadata_benchmark --disks-per-server 24 --requests 512 --phases groups allocate shared silence` makes the loads.
Its 64 simulated storage servers share one copy of the map, report neither groups nor load, and never finish a repair. [Opens for reading](unlogged-opens.md) have their own page.

## Allocation

Every file over 1 MiB was planned over every pair of disks, which takes about 2 us for each disk, and stored a layout of all pairs.
Each plan also took another matching, so the first files created all possible groups.

| Create, allocate and close of 128,000 files | Before | Now |
| --- | --- | --- |
| 1,536 disks, empty; with all 23,808 groups | 325/s | 20,594/s; 19,238/s |
| 5,760 disks, empty; with all 89,280 groups | None in 16 s, and elections | 17,793/s; 15,320 and 16,244/s |
| The same, empty, with 128 flash drives that get all new files | | 17,473 and 18,034/s |
| 5,760 disks, empty, files of 312 MiB, which need a second allocation of 64 groups | | 10,691/s |
| 5,760 disks with 2,790 groups under repair, and 1,024 requests in flight | | 11,994/s |
| 192 disks; 576 | | 20,061/s; 19,982/s |

Two changes do that. They were not measured apart, because a draw of all pairs would still cost time for each.

- **Short segments.** From 130 disks on, segments end at 64 MiB, 2 GiB and 32 GiB, and have 8, 64 and 256 groups for each writer. A file with many writers therefore gets all pairs at once.
  Full segments and files with constraints are planned as before, and so is everything on smaller clusters.
- **A `PlacementTable`** is one full placement, kept for 200 us for each pair or until a disk changes. Segment 0 and the short segments draw from it.
  It takes the next matching after 1 GiB for each pair, so a burst creates few groups, and a disk still gets its 31 partners.

| Option for the widening | Objection |
| --- | --- |
| A write beyond a limit waits for a move. This was built first, and reached 18,630/s | Two commits and a round of seals, twice in a file's life. `repair_model 96 512 50 20` left disks 24% to 99.8% full and one with 1 to 5 partners, so it was dropped |
| The mover finds narrow segments by its polls | It would find 8 groups among 768 after a minute |
| The client sends a hint and keeps writing | Ranks with regions would each begin a unit first, so most of the file could stay on 8 groups |
| **Short segments of growing size** | We feared that every user of `GetSegmentIndex` would need two geometries. But with one bit of `segment_size` for each end, a stored power of two means what it did, and few places divided by it |

The first table drew its pairs in laps, which covers one matching exactly. But a new matching begins another lap, so each disk got a random part of the draws. The uneven disks of the dropped
design probably had the same cause. The table now keeps a tag for each disk across matchings, as a fair queue does.

| `repair_model 192 512 50 40` | Disks are full | Partners of disk 0 | Repair |
| --- | --- | --- | --- |
| Every file on all pairs | 78.3% to 81.2% | 31 | 0.4 s |
| Laps | 61.3% to 99.6% | 26 | 0.6 s |
| **Tags** | 76.2% to 83.5% | 24 | 0.6 s |

One object is 2.4% of such a disk. `LargeClusterTest` requires 31 partners and at most 15% between the disks for 8,000 files of mixed sizes.

| `workload_model`, 192 reference disks, 4 s, MiB/s | Before | Now |
| --- | --- | --- |
| 250 writers interleaved in one file, 256 KiB | 7,267 | 7,241 |
| 250 with regions of one file, 1 MiB | 8,032 | 8,033 |
| 250 with a file each | 7,998 | 8,263 |
| One, with 8 writes of 4 MiB in flight | 3,090; slowest write 27 ms | 2,989; 56 ms |

The size of a disk's index was only calculated. Files of 16 MiB to 1 GiB, log-uniform, have objects of 5.3 MiB on average instead of 1.0, which gives about 0.8 GiB for 20 TB. That misses the target of 0.5.
A wide layout still stores all of its groups, and a table ignores the stalls of single jobs.

## A silent server

For each of its groups, the controller compared every disk of the cluster. During the repair it then checked every group against the disks'
reports 20 times a second, and each change rebuilt the index of all groups. With 37,000 to 54,000 degraded groups, opens took up to 1.3 s.

| Slowest open with 5,760 disks | Groups | |
| --- | --- | --- |
| At first | 28,800 | 149 ms |
| A choice stops after 64 suitable disks, and `GroupFilter::IsQuiet` skips unaffected groups | 89,280 | 53 ms |
| `GroupSelector` indexes only the changed groups, and a step plans at most 1,024 groups with a failed member and 1,024 others | 89,280 | 34 and 29 ms |
| The same with 576 disks | 8,928 | 5 ms |

The 2,790 groups of such a server now fail over in three steps, so the last ones 100 ms later. The step in which a disk returns with old copies or an old image is not bounded,
because only that step knows it; it was not measured. The scan for affected groups is still linear in all groups.

## A client's map

A client already got only the changes after its first map. But that had 10.5 MB on 5,760 disks, of which 3 MB are code sets.
Compression would have left it linear in the groups. A client now begins with the disks, 2,048 groups and 1,024 code sets, which are 0.96 MB (0.48 of 2.8 on 1,536 disks, and 0.37 of 1.05 on 576), and the leader encodes that once for all.
It asks a storage shard for each further page of 64 groups that a layout names, and for all code sets at its first read of migrated data. Updates cover only its pages.
A small cluster's map is whole from the start, so nothing changes there.

A reply is discarded if a page has arrived since its request, because the new version would pass that page's changes. The groups outside the pages are placeholders, so they still take memory.

## Large changes of the map

With the first design, allocation on 5,760 disks still reached only 1,242/s, and the leader stalled for 25 s. The cause was not placement. The default code table is 3 MB,
and the leader copied and encoded it for each heartbeat of 960 shards. The replies came after their timeout, so the shards asked again.

1. Encoding each update once ended the elections, but not the loop: 1,173/s, with 1,008 disks counted as down. 960 replies are 2.9 GB.
2. Heartbeat replies now carry updates of over 64 KiB at 512 MiB/s in all. The other replies leave the update out, so liveness and fences do not wait.

So that table needs about 6 s to reach all shards. Each shard still gets all groups; sending it only its own would remove the cause.

## A wiped follower

A follower copied rows and inserted them again. It now copies RocksDB's table files and manifest, which the source holds open, verifies their checksums,
and replaces its database by a rename that a restart completes. Backups still use rows.

| 1.5 million files, 100 MiB, beside 23,000 to 30,000 creates a second | Before | After |
| --- | --- | --- |
| Until the follower is current | 14.0 s, after the load had ended at 12 s | 0.5 s |

## 43 million files

Commit 981ccc63 ran `metadata_benchmark --keep --disks-per-server 90 --files 2500000 --seconds 8 --phases stdin` on tmpfs, with 5,760 simulated disks and, from 5 million files on, all groups.
It had 11 cores of an AMD EPYC machine, whose other cores ran workloads. **The time ended at 43 million files, short of 50.** They are empty, have no layout, and lie in 64 directories, so real files take more space.

Each 2.5 million files were created at 56, 51, 55, 46, 50, 51, 53, 63, 73, 58, 52, 53, 59, 72, 63, 56 and 56 thousand a second, so the rate does not fall. The servers restarted at 25 million.

| Files | 5 million | 25 million | 43 million | Target |
| --- | --- | --- | --- | --- |
| A server's tables, MiB | 292 to 588 | 1,532 to 1,603 | 2,595 to 2,785 | |
| Anonymous memory of the largest server; of the others, MiB | 431; 249, 263 | 609; 315, 404 | 704; 415, 416 | |
| Create, allocate and close of 128,000 files, a second | 17,136 | | 20,301, 19,149, 18,183 | 15,000 |
| `stat` of random files; of 10,000, a second | 90,606; 170,459 | | 81,445; 206,265 | |
| Slowest open with a silent server | | | 24 ms | 50 |
| 4,000 clients open 1,000 files; another job's p99 | | | **31.9 s**; **49 ms** | 30; 20 |
| A wiped follower, beside 8,630 creates a second for 8 s | | | 8.8 s | |

That is 65 bytes on disk and about 8 of memory for each further file. Linearly, a billion such files take 60 GiB and 8 GiB, and a wiped follower 3.5 minutes.
Whether the log is kept that long under full load was not tested. The whole database was in memory, so the lookups say nothing about one that exceeds the page cache.

An earlier fill, of dcd51d5f with 192 disks, had its tables on a disk, on a machine with a load of 60 to 300. It reached 16.4 million files, with 72 to 81 bytes each. Its rate followed the load, at 8,000 to 30,000 a second over 3 million files.
At real-time priority it then allocated 23,338 files a second, and a wiped follower caught up in 5.8 s beside 23,950 creates a second.
`--keep` assumes that no name is missing, so `mknod` and `stat` abort in a namespace whose fill was killed, as this one was.

## The index of a disk

`store_benchmark index --disk-size 20TB --object-size 5427KiB` loads a synthetic index of 3.06 million objects, or 17 TB, with the calculated mean size of 5.3 MiB. It takes **855 MiB**, which misses the target of 0.5 GiB.
Disks of 2 and 4 TB take 87 and 172 MiB. These are replicated objects; [chunks](chunk-store.md) were only calculated.
