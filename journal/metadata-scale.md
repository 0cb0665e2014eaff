# The metadata leader on thousands of disks

All figures are single runs on a 32-core machine that other work kept busy, so they are indications. Three real metadata servers and etcd
members ran on tmpfs, with 64 simulated storage servers in shards of six disks. `metadata_benchmark --disks-per-server 24 --phases allocate large silence wipe`
makes the same loads, but its simulated servers share one copy of the map, which hides the third problem below.

## Allocation (built, not merged)

The design below is not in this release, because `repair_model 96 512 50 20` left the disks 24% to 99.8% full instead of 78% to 81%, and a disk with
1 to 5 partners instead of 20. A plan of its own for each widening did not help, nor did ignoring the load in that plan. The cause is unknown.

Every file over 1 MiB was planned over every pair of disks, which takes about 2 us for each disk, and stored a layout of all pairs.
Each plan also took another matching, so the first files created all possible groups.

| Create, allocate and close, 512 in flight | Today | With this design |
| --- | --- | --- |
| 1,536 disks | 325/s; 23,808 groups | 18,630/s; 128,000 files in 6.9 s; 4,608 groups |
| 5,760 disks | None in 16 s, and elections | 12,309 and 12,018/s; 128,000 files in 10.4 and 10.7 s |

- A `PlacementTable` is one full placement, kept for 100 us for each disk or until a disk's state changes. Segments draw groups from it
  along a golden-ratio sequence, so any run of files is spread in proportion to the weights.
- Segment 1 starts on 8 groups, and widens to 64 and then to all (`protocol/progressive_layout.h`). Wide segments still get a plan of their own
  while those take under 5% of the leader's time, so a large shared file is placed as before.
- Up to 64 disks, segment 1 starts wide as before. Files with a `servers` constraint are still planned one by one.

Options for the widening, of which only the last was built:

| Option | Objection |
| --- | --- |
| Short segments of growing size | Every user of `GetSegmentIndex` would need two geometries, because stored files keep theirs |
| The mover finds narrow segments by its polls | It polls a random disk twice a second, so it would find 8 groups among 768 after a minute |
| The client sends a hint and keeps writing | Ranks with regions would each begin a unit first. A move keeps at most 256 ranges, so most of the file could stay on 8 groups |
| A write beyond the limit waits for the move | It costs two commits and a round of seals, twice in a file's life, and needs the leader |

A failed widening delays a write once. The mover's reviews then repeat it.

`workload_model`, 5 s of virtual time, reference disks, MiB/s:

| Writers | Disks | Before | After |
| --- | --- | --- | --- |
| One, blocking, 4 MiB | 192 | 410 | 409 |
| One, 8 writes of 4 MiB in flight | 192 | 3,204 | 3,277; slowest write 57 ms instead of 24 |
| 125 interleaved in one file, 64 KiB | 96 | 5,763 | 5,771 |
| 125 with regions of one file, 1 MiB | 96 | 5,258 | 5,237 |
| 125 with a file each | 96 | 4,990 | 5,370 |
| 8 with a file each | 96 | 4,624 | 4,760 |

The size of a disk's index was not measured. A file of 64 MiB would have objects of 8 MiB instead of 1 MiB. A wide layout still stores all of its groups.

## A silent server

For each of its groups, the controller compared every disk of the cluster. During the repair it then checked every group against the disks'
reports 20 times a second, and each change rebuilt the index of all groups.

- A choice stops after 64 suitable disks, from a position that depends on the group. Former holders are always compared.
  If few disks are suitable, as in a nearly full cluster, it still reads all of them.
- `MapPlanner::IsQuiet` skips unaffected groups by a summary of the disks. That scan is still linear in the groups.
- Each change still rebuilds the index of `GroupSelector`. The incremental one is part of the unmerged design.

The target of 50 ms is not confirmed. With 28,800 groups, the stall was 149 ms before; with the unmerged design and only 5,760 groups it was 23 ms.
Two runs with 85,000 groups were invalid: simulated disks were counted as down while the groups were created, by the fault of either the leader or the
single thread that simulated them. With 37,000 to 54,000 degraded groups, opens then took 0.2 to 0.5 s and up to 1.3 s, so the controller needs bounded steps.

## Large changes of the map

With the unmerged design, allocation on 5,760 disks still reached only 1,242/s, and the leader stalled for 25 s. The cause was not placement. The default code table is 3 MB,
and the leader copied and encoded it for each heartbeat of 960 shards. The replies came after their timeout, so the shards asked again.

1. Encoding each update once ended the elections, but not the loop: 1,173/s, with 1,008 disks counted as down. 960 replies are 2.9 GB.
2. Heartbeat replies now carry updates of over 64 KiB at 512 MiB/s in all. The other replies leave the update out, so liveness and fences do not wait.

So that table needs about 6 s to reach all shards. `GetClusterMapRequest` is not paced, and each shard and client still gets all groups.
Sending a shard only its own groups would remove the cause.

## A wiped follower

A follower copied rows and inserted them again. It now copies RocksDB's table files and manifest, which the source holds open, verifies their checksums,
and replaces its database by a rename that a restart completes. Backups still use rows.

| 1.5 million files, 100 MiB, beside 23,000 to 30,000 creates a second | Before | After |
| --- | --- | --- |
| Until the follower is current | 14.0 s, after the load had ended at 12 s | 0.5 s |

## Not done

A read-only open and its close are still two log commits. `handle_count` guards deletion, and also the notices and the release of contents leases, `ETXTBSY`, purges and
the reachability of unlinked files, so each of those needs another source first.
