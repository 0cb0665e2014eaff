# Audit of the promises

The author of this audit wrote none of the product, and shares no code with `tests/history`. To repeat it:

```sh
tests/audit/audit.py --seed 7 --duration 120    # --faults selects faults; --help lists them
```

## Method

25 client processes use the library and two mounts of a local cluster: 5 storage servers with modelled disks of
512 MiB, 3 metadata servers and 3 etcd members. Each records its calls, results and monotonic times. One fault follows
another as soon as `fairfs status` is healthy. Each run ends with a power loss, a last read and `fsck`.

| Applies to | Faults |
| --- | --- |
| A storage server, the metadata leader, an etcd member | SIGKILL (a storage server also loses its unflushed writes); SIGSTOP; an empty directory; an old copy of the directory |
| A storage server | SIGKILL while the leader is paused; 40 damaged places in its disk, then a restart |
| Everything | Power loss; the same with one server already down; all metadata servers down; all etcd members down |

`test_audit.py` runs 20 s of this, and shows that the checker rejects 23 forged records and accepts their originals.

| Seed | Duration | Faults | Calls | Violations | Longest call | Code |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 90 s | 17 | 50,070 | Findings 2 and 5 | 26 s | Before any fix |
| 3, 4 | 120 s each | 37 | 124,478 | 0 | 53 s (finding 3) | Finding 2 fixed |
| 5 | 150 s, disks of 192 MiB | 36 | 72,595 | 2, both finding 9 | 7.4 s | All fixes |
| 6 | 150 s, storage faults only | 25 | 75,121 | 0 | 6.0 s | All fixes |
| 7 | 70 s | 19 | 38,940 | 0 | 8.9 s | 48157d1 |
| 21 to 23 | 55 s each, disks of 192 MiB, on a loaded machine | 42 | 94,999 | 0 | 12.5 s | 09c3345, with no exception for findings 5 and 9 |

The longest calls include outages of 5 s. The machine's load average was up to 80 on 32 cores.

## Findings

| | Finding | Found by | State |
| --- | --- | --- | --- |
| 1 | **After a metadata restore, acknowledged writes were silently ignored.** The disks held higher versions than the restored epochs: in groups created after the backup, whose ids are used again (5 to 7 of 16 MiB lost), and in every group after a second restore of one backup, which also reused file ids. | Reading `backup.cc`, then `test_restore.py` | Fixed: ids, generations and epochs restart from the clock, also those of new groups |
| 2 | `write()` failed with `EIO` if a server failed and the retry met a truncation. | The record | Fixed: the primary acknowledges a retry that preceded the truncation, so `kStaleGeneration` now proves that no attempt took effect |
| 3 | **Metadata servers did not reconnect to restarted etcd members**: after an outage of all members, for 20 to 47 s under load and for over 120 s when idle. gRPC advances the TLS handshake of a failed channel only every 5 s unless a thread waits on it. | The record's longest calls | Fixed: 0.7 s |
| 4 | After a restore, a file that grew after the backup keeps objects that no layout names. If a new layout picks the same group, their bytes and size can reappear. | Reading; it is how finding 1 showed | Confirmed, and worse: `stat` gave 100 bytes, `cat` 1 MiB, and a read of the whole file hung. Fixed: restored groups take no new segments, and restored sizes are inexact. Truncating every file instead would destroy acknowledged data |
| 5 | Two concurrent `rename(a, b)` can both succeed if one uses a mount: the kernel finds one inode under both names and sends no request. | The record | Fixed later (fuse.md); the checker allowed it until then |
| 6 | On nearly full disks of 128 MiB, a writer with 64 MiB of write-behind waited until another file was deleted, instead of getting `ENOSPC`. The likely cause is that each group counts only its own writes in flight, and a copy that does not fit is retried without end. | A one-off run | Fixed in two steps: counting for the whole disk still left it in 5 of 32 runs, so writes now also leave headroom |
| 7 | An `O_APPEND` write of 1 MiB from an unaligned buffer is split by the kernel, and was interleaved. | A one-off run | The manual is corrected |
| 8 | The position after an `O_APPEND` write omits other mounts' appends. | A one-off run | Documented |
| 9 | `stat` through a mount failed with `ESTALE` in 2 of 12,384 calls on names: other clients deleted the file between the kernel's lookup and its request for attributes, twice in a row, and the kernel retries once. | The record | Fixed later (fuse.md); the checker allowed it until then |

## Promises

"Holds" means that the runs with all fixes show no violation.

| Promise | Check | Result |
| --- | --- | --- |
| An acknowledged write is on two servers, also while one is down | Kill a server, write 24 markers through three clients, cut all power, drop unflushed writes, and search the disk files | Holds |
| It survives the loss of a server, and a power loss | Every read after each fault, and after the last power loss | Holds |
| A read sees the last acknowledged write or a newer one, on any client; a retry takes effect once | Overlapping unaligned writes by four processes; linearizability of each of 8 cells in 6 stripe units | Holds |
| A write within a stripe unit is atomic | No read shows part of a write beside older data, and "overwrote" has no cycle | Holds |
| Size and end of file are current; truncated data does not return; holes read as zeros | Concurrent extension and truncation up to 8 GiB, against bounds; one call at a time through alternating clients, against an exact model | Holds |
| Mounts cache nothing, also for open descriptors; an unlinked file stays usable | The same exact model | Holds |
| Appends are atomic, once each, and in real-time order | Four processes, records of 3,001 bytes | Holds; findings 7 and 8 |
| Metadata is linearizable; `O_EXCL`; file ids are not reused | Search for an order of create, rename, unlink and lookup on three names | Holds, except for finding 5 |
| `fcntl` and `flock` locks exclude across clients, and survive failovers | Holding intervals do not overlap, and a counter loses no increment | Holds |
| Failures cause delay, and no error or wrong answer | Any unexpected errno, or a process that hangs, is a violation | Holds, except for findings 6 and 9 |
| Damaged data is served from the other copy, never as zeros | Reads during corruption; `fsck` | Holds. Most random damage hits dead log space |
| Old and blank disks, metadata directories and etcd members catch up first | All checks above, during those faults | Holds |
| Reads and overwrites of open files continue without metadata servers or etcd | Each interface completes both inside the outage | Holds |
| A full file system gives `ENOSPC`, keeps its data, and frees all space on deletion | A one-off run: three fills with blocking writes | Holds; finding 6 |
| Replacing a file by `rename` is atomic for readers on another mount | A one-off run: 363 opens and stats | Holds |
| A restored backup gives a working file system | `test_restore.py` | Findings 1 and 4 |

## Not checked

- Shares, the 2 s bound and back-pressure (promises 3 and 4), and every speed in the manual.
- Everything in `docs/security.md`; quotas, limits, job attribution and shared mappings.
- Network partitions, clock drift, failing or hanging disk I/O, and servers with several disks or in shared racks.
- Power loss of etcd and metadata servers: SIGKILL keeps their page cache.
- Death or session expiry of a client, write-behind during faults, list and asynchronous calls, timeouts and
  cancellation, and the 30-minute retry limit.
- Two copies on disk are counted only for the markers, and for other data only by `fsck`.

A last run (seed 8, 100 s, 22 faults), before only the headroom change and a destructor fix, had no violation.

## Second audit

A second auditor, who also wrote none of the product, repeated the audit after the cleaner's separate zones, space
reservation, redirected reads, pacing and the metadata leader's new threads. It found no violation, and reading those
changes found no bug that can occur now.

| Run | Seeds | Faults | Operations | Violations | Code |
| --- | --- | --- | --- | --- | --- |
| `audit.py`, 90 s each, disks of 192 to 512 MiB | 9101 to 9104 | 94 | 238,092 | 0; longest call 7.5 s | 1bd5988 |
| The same, disks of 160 to 512 MiB | 9201 to 9204 | 100 | 307,094 | 0; longest call 12.6 s, a locked increment | 9d9e15c |
| `fairfs_simulate` | 5,000 from 7310001 | 33,660 | 2,999,627 | 0; one without a verdict | 1bd5988 |
| The same with AddressSanitizer, and a third of the completions delayed by up to 300 ms | 300 from 7500001 | 2,006 | 110,142 | 0; no invalid access | 1bd5988 |
| `StoreModelTest` | 6,000 | | 9,000,000 | 0 | bfd8f46 |

- **Seed 7313314** reached the checker's state limit in two units, each with about 150 writes of unknown outcome. A
  further pruning rule (a write waits for those that would have to overwrite it before a read) did not help, and was
  dropped. A one-off search over the constraints "this write precedes the read's source, or follows the read", with
  propagation, found both orders in 0.3 s, and replaying them gave every read's result. It does not handle truncations.
- **Store model seed 73204** failed because of the model. After a crash, two prefixes of the records differed only in a
  client's `completed_below`, which the test did not compare, and it chose the wrong one. It now compares that too.
- LeakSanitizer reported about 6 KB in 4 of 6 workers. The stacks point to a `Close` that waits for an operation when
  the simulator kills its client: the waiting task owns the handle.

### Gaps in the tests

| Safeguard | Before | Now |
| --- | --- | --- |
| Replay takes a relocation zone out of the free list | Disabling it fails `store_test` | |
| The cleaner opens no zone during a superblock update | `store_test` and `storage_server_test` passed without it | A test fails without it |
| The cleaner invalidates the cache for a zone that it opens | The same | A test fails without it |
| The client's completion delay | No test, and 60 simulator seeds never had one | A test of its bounds |
| The background scrub | No test; it starts after 5 minutes | A test that fails before the scrub has run |

The same 60 seeds had only 29 direct writes and 39 redirected reads, so the simulator covers those lightly.

### Hazards

- RocksDB 7.8.3 mixes the insert hints of its two skip lists: with `memtable_insert_with_hint_prefix_extractor`,
  `DeleteRange("a", "z")` aborted a ten-line program. `RocksDbStore::Clear` is safe only because its begin key is empty.
- `ExternalRelocation` was added without a new disk format version. A build from before 195a94b takes such a frame for
  damage instead of refusing the disk. Newer builds read older disks.

### Edits to existing tests

| Edit | As strict as before? |
| --- | --- |
| 1bd5988: `test_fairness.py` turns load-aware placement off | **No.** The bounds are the same, but that file no longer checks the default placement, under which it failed in 2 of 20 runs |
| a2d4158: two tests in `fair_queue_test.cc` use `kDeadline` and `kAdmittedWait` instead of numbers | **No.** They follow any tuning. The 2 s bound in `scenarios_test.cc` remains |
| a713cf7: `FindsPlantedBugs` omits `read-without-lease` | **No.** Its scripted test remains, and 6 of 600 random seeds still detect it |
| 6a5bd9b: no slow loads in the metadata fairness test | Yes for queuing: 1 request of the other job completes first, and 9,124 if both are one job, against a bound of 2,000. With slow loads it is 5,527 |
| a713cf7: a deferred duplicate has an unknown outcome | Looser only for duplicated messages, and correct: the other copy may be applied |
| 3fe5ffe: scrubbing may take 60 s instead of 5 attempts; short timeouts | Looser in time, with the same required result; the load is harder |
| b2f6ff1: the test of a rebalance under load passes `--tolerance 0.1` | The assertions are the same; the test of a single file keeps the default |
| 708860b: a write before `Trap11RetryAfterTruncation...` | Yes |
| `test_library.py` accepts a missing version symbol | Yes for the exported functions |
| The audit's checker loses two exceptions; shares of 0.95 instead of 0.9; `ENOSPC` within 20 s instead of 120 s; `RunInChild` rejects crashes | Stricter |
| Replica selection, read-ahead, planted bugs, and renames | Yes: they follow new interfaces with the same margins |

### Promises that nothing checks

Other tests cover most of "Not checked" above. No test covers these:

- The 2 s bound, and shares with the default placement, on real processes. Only benchmark runs show them.
- Shares after a real failure, and shares through a mount.
- A disk that hangs for 30 s goes offline. Only the measurement of the stall has a test.
- Overload causes no failover. The time to recover.
- Two copies stay in different racks during faults, when servers share a rack. Only placement has a test.
- etcd and RocksDB survive a real power loss.

## Third audit

A third auditor, who wrote none of the product, checked the restart rules, bounded repair, moves, the etcd start policy and
the mount's leases while they were being added. It read each change for holes, scripted those (`test_scenarios.py`), and
gave `audit.py` new workloads and faults:

```sh
tests/audit/audit.py --seed 1 --duration 200 --compound
```

- **Compound faults** cut all power during load, a repair, a drain or a slow disk. They then give one daemon an old, forked
  or empty directory or a damaged last write, and start all daemons in a random order with two late and one more restart.
  Others accept the loss of a dead server that later returns, or restart daemons in turn without waiting.
- **Workloads:** files that grow through three clients, tiny writes, counters in one page that both mounts keep mapped, and
  closed files that the mounts have cached. Adding clients changed which faults a given seed selects.

| Run | Faults | Calls | Violations | Code |
| --- | --- | --- | --- | --- |
| Seeds 101 and 102, compound storage faults | 19 | 81,374 | 0 | 67e9b5e |
| 103 and 105, compound etcd and metadata faults | 14 | 84,653 | 0 | Just before 43f3ae0; 3f3cdc1 |
| 104, compound storage faults | 8 | 33,940 | Finding 6 | 3f3cdc1 |
| 106 to 108, the first with leases | 36 | 186,026 | Finding 7 in each; 10 and 11 | a1aa7aa, bbfb4d9 |
| 109 to 111 | 47 | 184,084 | 0 | f2181ad, 92122a9 |
| 112, mount, metadata and power faults | 11 | 43,052 | 0 | 2720c00, with all fixes |
| A one-off script: 12 writers with two clients each on full disks; 423 moves, 31,467 `ENOSPC` | 35 | 99,302 | Finding 9 in two runs of three, both before its fix | Up to 2720c00 |
| `descriptor_model.py` on two mounts | 0 | 11,241 | 0 | a1aa7aa |

The longest call took 54 s, across staggered restarts on a machine with a load average of 50 or more.

### Findings

| | Finding | Found by | State |
| --- | --- | --- | --- |
| 1 | **A damaged index page destroyed the object while the intact copy was only offline.** The lost piece had a newer version than that copy. | Reading, then a scenario | Fixed if the returning disk has missed no write to the object; otherwise a documented limit |
| 2 | **An acknowledged write was lost** when an old image undid the seal of an object that had been truncated in an earlier epoch. The merge ignored the seal's generation together with the truncation's. | Reading, then a scenario | Fixed |
| 3 | The kernel's size of 2^62 reached programs: two mounts held one lock relative to `SEEK_END`; also the position after `RWF_APPEND`, `RLIMIT_FSIZE`, `FIONREAD` and `AT_STATX_DONT_SYNC`. | A one-off run | The lock is fixed. The rest is documented |
| 4 | A first `sendfile` hung for good: two size probes shared the root directory's lookup mutex. | A one-off run | Fixed before it was merged |
| 5 | A writer that reaches storage but no metadata server acknowledges writes while other mounts' pages stay old. They stayed old after its return too. | Reading, then a TCP relay on a cluster without authentication | The second part is fixed. **The first breaks promise 2 for page reads**, and is a documented assumption |
| 6 | An old image brought back the objects of deleted files, and `fsck` failed for good. | The record | Fixed |
| 7 | **A page fault hung for good** if the lease expired during an invalidation. | The record, in 3 of 3 runs | Fixed; 0 of 4 runs |
| 8 | Each change of leader stalled page reads of files with writers for 6 s, and a rolling restart for 27 s. | The record | Fixed: 6.6 s in a run with outages of 5 s |
| 9 | A write to a full cluster failed with `EIO` in place of `ENOSPC` if a restart had interrupted it. | The one-off script | Fixed |
| 10 | **`sendfile` and `splice` returned zeros past the end of the file** after a metadata outage. | The record, then a scenario | Fixed |
| 11 | **`lseek(SEEK_END)` returned 2^62** on a growing file, with no fault. | The record, then a scenario | Fixed |

Random faults did not find 1 and 2, and reading did not find 7, 10 and 11. Two attempts passed at first although the bug
was there. For finding 2, a read reached the sealed replica and refreshed the layout, so the scenario now writes. For finding 5,
an `mmap` call emptied the page cache before the `sendfile`.

### Promises

| Promise | Result |
| --- | --- |
| An acknowledged write is on two servers, and survives a server's loss and a power loss | Holds, after findings 1 and 2 |
| Reads and sizes are current on every client and through every read path; a stripe unit is atomic | Holds, after 10 and 11, except for 3 and 5 |
| Failures cause delay or an error, never a wrong answer; damage never reads as zeros | Holds, after 4, 7 and 9 |
| A restarted disk never becomes the only copy; the group waits, and merges partial copies | Holds for old, forked and damaged disks |
| `accept-loss` works with a dead server, and a disk that returns later does no harm | Holds |
| Old, empty, forked and damaged etcd members, and old, empty and forked metadata servers, catch up first; no file id is reused | Holds |
| A metadata host can be replaced as soon as `status` is healthy | Holds (one run with three replacements) |
| Every repair ends; one damaged block costs only that block | Holds for data blocks, also with tiny writes and full disks. An index page of the only copy costs its object |
| Moves keep all data, also for clients with old layouts and across truncations | Holds, after 2 |
| Reads and overwrites of open files continue without metadata servers | Holds for `read` and `write`. Page reads of a file with another writer wait, as documented |
| A mapping writes back only its changes; a follower of a writer sees no zeros | Holds |
| Cached data, sizes, names and permissions follow other mounts; reads update a 40-day-old access time | Holds |

### Not checked

- Promises 3 and 4, the 3 s bound on a stall, and all speeds: the machine was too busy.
- The monitor and its page; quotas, hard links, FIFOs, set-id bits and Slurm names; SQLite, fsx and pjdfstest.
- A full etcd, `metadata accept-loss`, locked or blocking disks, a shortage of descriptors, and the released cluster's files.
- Network partitions other than finding 5, clock drift, write-behind during faults, a killed mount, several disks on a
  server, and a real power loss of etcd and RocksDB.

## Fourth audit

A fourth auditor, who wrote none of the product, had 25 minutes for the new scheduler, 32 MiB FUSE requests, both kinds of
read-ahead, inherited write-behind and the cut-off writer. `--streams` adds four files of up to 400 MiB. Each has a writer that
overwrites, extends, truncates and replaces it, and four sequential or strided readers on two mounts. Its checker finds a planted
bug (a cache that ignores notices) in 6 s.

| Run | Faults | Calls | Violations | Code |
| --- | --- | --- | --- | --- |
| Seed 201 | 26 | 94,437 | 0 | 3d5f1a2 |
| 202 and 204, compound faults | 8 | 58,416 | 0 | 3d5f1a2 |
| 203, `--streams` | 16 | 46,599 | 0 | 3d5f1a2 |
| 205, `--compound --streams --disk-size 1GiB` | 6 | 26,724 | Findings 4 and 5 | 8351cee |
| 206 and 207, `--streams`, kills and pauses | 66 | 210,598 | 0 | 8351cee |
| 208, storage kills and pauses | 16 | 69,861 | 2, both finding 6 | 8351cee |
| A one-off script: a library writer whose connections to the metadata servers are refused, alone and during 7 other faults | 9 | 12,064 | 0 | 3d5f1a2 |

The machine's load average was 60 to 100.

| | Finding | Found by | State |
| --- | --- | --- | --- |
| 1 | **`read` returned the end of the file at 34 of 64 MiB** after a large write on the same mount had failed partway. Read-ahead cached the size from before that write. | Reading, then a scenario | Fixed |
| 2 | A process was killed in a write of 12 MiB while the storage servers were paused. A sequential reader on another mount still saw 4 MiB 2 s later, and the writer's mount saw 12 MiB. The pieces probably landed after the announcement. | A one-off script, 1 of 6 attempts | Open |
| 3 | One read of a whole sparse file of 25 MiB through a mount usually takes under 1 s, but took 15 s with only etcd pauses, 32 s in seed 206 and 163 s in seed 205. | The record's longest calls | Open; cause unknown |
| 4 | A follower read 256 KiB of zeros inside a write that was in flight during compound faults. A reader stops waiting for a writer after 5 s, which is the probable cause and is not documented. | Seed 205 | Open |
| 5 | **A size query returned the end of a write that nine truncations had removed**, after a server had returned with an image from about the time of that write. The first new write to that segment was in flight. | Seed 205 | Fixed; see below |
| 6 | Two `sendfile` calls returned exactly 16 pages, each about 20 ms after their process had closed an io_uring. Its teardown probably interrupted them. | Seed 208 | Taken for a fault of the checker, which now continues after a short count |

Finding 5 was an acknowledged truncation with one copy. The primary stored it while the secondary was dead, and in the next epoch
acknowledged the retry because the object already had that generation, without sending it to the replacement. The old image removed
that copy before the backfill had reached it, and the merge kept the write. Later truncations visited only the groups of later
layouts, until one layout chose this group again. The record fits: the first truncation after the write spanned the failover of
server 4, and the power failed about 1 s later. The disks' records were not examined. `TruncationRetriedAfterFailoverSurvivesAnOldImage`
reproduces the sequence, and shows that `read` returned the removed data too. A retried truncation is now written to all members
with its first version, like a retried write. Ignoring objects of an older generation in size queries would have left the data readable.

Not checked: shares and waiting times under the new scheduler, a mount that is cut off, and a partition that drops packets silently.

### Follow-up

Findings 2, 3 and 4 are fixed; see settled-holes.md. Their author then ran `--streams --disk-size 1GiB` for 60 s with each of 49 new seeds, up to three at once on
an 8-core virtual machine. Each run had one of four fault sets: paused mounts; those with kills and pauses; the single faults; the compound faults.

| Seeds | Violations | Code |
| --- | --- | --- |
| 1000 to 1005, 1101 to 1106, 1202 to 1207 | 0 | 4590271 |
| 2002 to 2006, 2103 to 2107 | `fsck` failed in 2103 and 2107 | Just before b079b86 |
| 3000 to 3002, 3004 to 3006, 3008 to 3010 | 0 | b079b86 |
| 4000 to 4003, 4103 to 4106, 4205 to 4208 | 0 | 70f95d0 |

`fsck` reported "damaged, and not repaired" for blocks whose file had been deleted between the scrub's snapshot and the fetch of the other copy. The scrub now takes a
new snapshot. With only `corrupt_blocks`, 3 of 3 runs failed before and 0 of 3 after. A `splice` or `sendfile` of a whole 25 MiB file still took up to 19 s in runs
with short faults only, as 200 page reads in series behind the streams' load.

## Fifth audit

A fifth auditor, who wrote none of the product, had 35 minutes for c5a6d6c, built with `-O1`. A one-off script wrote blocks that contain their version and index through the library
and three mounts, and compared each read with the times of all writes and truncations. Its workloads were restart reads of a 96 MiB file that another client overwrites and
truncates, a library writer beside page reads, two truncating clients beside two writers, `copy_file_range`, followers, mapped writes from two mounts, and cached names and attributes.
It killed and paused storage servers, leaders and writers, paused readers and mounts, ran `fairfs remount`, cut all power, and combined those; four pauses outlasted a session.
With a planted bug (read-ahead ignores notices) it reported 75 stale reads in 25 s.

| Run | Faults | Calls | Violations |
| --- | --- | --- | --- |
| The script, 10 seeds | 168 | 224,496 | 0 |
| `audit.py --streams`, seeds 7001 and 7004, and with `--compound` 7002 and 7005 | 41 | 89,059 | Finding 1 |
| `audit.py` with full restarts, 12 seeds | 58 | 278,126 | 0 |
| AIO reads of about 7,700 new growing files during restarts, partly beside `audit.py --streams` (seeds 7201 to 7204) | | | 0 |
| Damage of 1 or 3 blocks in both copies of a large index page, 9 times | | | 0 |

The script also flagged three reads that POSIX allows: two listings during a rename in that directory, and a partial mapped store before its `msync` had returned.

| | Finding | State |
| --- | --- | --- |
| 1 | **An AIO read on a mount returned 0 bytes at offset 124,049 of a file of 5,958,302 bytes.** The mount had opened the empty file about 1 s after the election that followed a full restart. Two other clients then wrote and truncated it. No mount was paused. The kernel's size was probably still 0, but no path to that was found. | Open; seen once and not reproduced |
| 2 | **The first reads of a restart take over 2 s on healthy servers.** 32 readers with requests of 1 MiB had 0.65 s of their share in flight, beside two writing jobs on 6 disks of 64 MiB/s. In two runs, 17 and 8 of about 2,500 reads took up to 3.1 and 2.5 s; all began in the first 0.5 s. In one run with `FAIRFS_READ_AHEAD=0` the longest took 1.96 s, at the same 49 MiB/s. | Open |
| 3 | With 10 damaged blocks in both copies of an index page, a read retried until its deadline instead of failing with `EIO`. That damage is outside the assumptions. | Open |

In the runs of finding 2, each backlogged job had at least 0.87 of its share in the 10 s windows, sampled every 2 s, and 0.81 in a run with a killed and restarted server.

Not checked: followers of a killed writer, a replaced file under the library's read-ahead, a truncation's retry with an old image other than by `--compound`, network partitions, and shares through a mount.

## Loads that the audits lacked

The audits passed while WRONG1, WRONG3 and LOSS1 existed. The workloads `rewritten`, `racing` and `descriptors` and the network
faults were added for them. On 0.2.0 with `expire_sessions`, one run showed 3 old reads and 2 wrong sizes of a mount, and two runs
of `descriptors` alone showed 15 and 14 lost sizes. A first version of `descriptors` found nothing, because one large read
returns the data behind a lost size; it now asks for the size.

## Sixth audit: pools, codes and migration

A sixth auditor, a model that wrote none of the product, had 75 minutes for dcd51d5f and its first fixes. To repeat the audit, as root, in 11 to 13 minutes with 14 GiB of memory and 6 GiB of disk:

```sh
/usr/bin/python3 tests/audit/migration_audit.py --suite --seed 1 --output /tmp/audit   # FAIRFS_BUILD names another build
```

### Method

Each daemon and mount has its own network namespace. There are 7 or 11 storage servers with one modelled hard disk and one flash drive each, 3 metadata servers and 3 etcd members.
Migration is constant: `cold_age_s` is 1, the flash of 64 to 256 MiB fills up, and three processes repeat `fairfs migrate`. The clients are those of `audit.py`, and these:

| Workload | Calls |
| --- | --- |
| `modelled` | One call at a time through the library, two mounts or a command: write, append, truncate, read, rename, remove, restore from the trash, migrate. Handles stay open across migrations. The checker replays the file exactly |
| `migrated_overwrites` | Overwrites of migrated data that continue while two servers or all flash drives are destroyed |
| `archive` | Reads of files of 1,000 bytes to 19 MiB that migrated before the first fault |

The faults kill, pause, cut off (both ways, one way, with resets or 30% loss), wipe, roll back, damage and drain servers, change the code, and kill, pause and restart clients.
Each kill of a storage server drops the unflushed writes of both its disks. A fault follows the last one after 1 to 4 s; only those that destroy data wait for `healthy`.
Each run ends with a power loss and `fsck`. Some then migrate everything and read it after each of these steps: two servers are destroyed; the others lose power; a third is killed;
the two are replaced; three are destroyed. The machine's load average was 50 to 130 on 32 cores.

`test_migration_audit.py` has 11 forged records that the checker must reject. Two bugs were also planted in the worker, each for 25 s of faults:
ignoring every 16th old base gave 101 violations, and evicting 50 versions too many gave 429.

| Seeds | Code | Faults | Calls | `migrate` commands that encoded data | Violations |
| --- | --- | --- | --- | --- | --- |
| 1, 10, 12: all workloads | dcd51d5f | 90 | 295,284 | 1,755 | 0 |
| 21, 23: `modelled`, with repeated losses of two servers or all flash | dcd51d5f | 43 | 17,834 | 548 | LOSS400 |
| 31, 35 (with session expiry), 61 (with streams of up to 400 MiB, whose 51,244 reads and writes are not counted here) | dcd51d5f, with eviction records that expire after 3 s | 91 | 233,787 | 1,451 | 0 |
| 25, 51: repeated losses, after a migration and during overwrites | 7c735e8a | 48 | 37,738 | 970 | 0 |
| The suite from 100, and 71 with 8+2 | 0fff9a13 | 184 | 411,865 | 3,158 | WRONG402, OTHER403 |
| The suite from 200 | fdc73d74 | 132 | 283,103 | 2,543 | 0 |
| All 21 runs | | 588 | 1,279,611 | 10,425 | |

No read of these runs returned wrong bytes or a wrong size. Seed 33 is omitted: its client did not repeat a `trash restore` that had given up after the documented 15 s, and then
disagreed with its own model. Seed 11 was stopped early, because two full runs at once took too much memory.

**The simulator.** On dcd51d5f, 2 of the seeds 1 to 10,000 of `fairfs_simulate --migration` failed, in 9.6 million operations and 695,228 bases. In seeds 5074 and 6485 a read without a hole
returned the right bytes, but stalled for 5.3 and 8.1 s in a healthy cluster. Both ran after a client was killed, while a round was pending. That fits OTHER361; the zero byte was not confirmed.

### Findings

| Id | Finding | Found by | State |
| --- | --- | --- | --- |
| [LOSS400](bugs/loss400-base-stays-reopened.md) | **Migrated data gave `EIO` for good after two losses**, because a write that a truncation had removed left its base reopened, also after another `migrate` | Seed 21, then a script | Fixed for the command; open for automatic migration |
| [OTHER401](bugs/other401-short-first-segment-stays-on-flash.md) | A short first segment of a large file did not migrate by itself if it was written after the rest had. It stayed on two flash drives | Reading `backlog.cc`, then a script | Fixed |
| [WRONG402](bugs/wrong402-find-omits-file-without-any-chunk.md) | After the accepted loss of all three copies of a small migrated file, reads gave `EIO`, but `find --damaged` omitted it | Seed 101, then a script | Fixed; `status` and `fsck` still report nothing |
| [OTHER403](bugs/other403-fsck-reports-damaged-orphan-chunk.md) | `fsck` failed for a damaged chunk of a deleted base that had not been collected yet | A script. Seed 71 gave the same message, but its base's state was not recorded | Fixed |

All four scripts pass on f5b35a98, on which the suite has not run. On full disks, `fairfs migrate /` of 83 files reported no progress for over 90 s before it named the cause. The first attempt at OTHER401 passed, because the eviction of a full first segment keeps its data end.

### Promises

The counts cover all 21 runs. "Holds" means that they show no violation.

| | Promise | Source | Check | Result |
| --- | --- | --- | --- | --- |
| 1 | An acknowledged write survives the loss of a server | README, guarantees | Every later read, after kills, wipes and old images | Holds |
| 2 | It survives a power loss of the cluster | The same | 54 power losses of all storage servers; all kills together dropped 939 unflushed writes | Holds; etcd and RocksDB keep their page cache |
| 3 | It is on two servers at its acknowledgement | The same | Only through 1 and 2; no disk was searched | |
| 4 | Reads and sizes are current on every client | The same | Linearizability, and exact models | Holds |
| 5 | A stripe unit is atomic, and a retry takes effect once | The same | `overwrite`, also with killed writers | Holds |
| 6 | A failure causes a delay or an error, never a wrong answer | The same | Any error or difference is a violation, except as in 15 to 17 | Holds |
| 7 | A backlogged job gets 80% of its share; idle bandwidth is shared; there is no central scheduler | README, fairness | Not checked: the machine was too busy | |
| 8 | No request waits over 2 s on a healthy server | The same | Not checked | |
| 9 | Reservations, limits, accounts, background weights; migration is charged to its job | Fairness, pools | Not checked | |
| 10 | Failover after 1.4 s, relays, hedged reads, repair times | Guarantees, pools | Only that every call ends. The longest took 26 s, with a partition of 24 s | |
| 11 | An old or blank disk, metadata server or etcd member catches up first | Guarantees, operations | 14 old images of storage servers, 57 wipes | Holds |
| 12 | Damage is repaired or gives `EIO`, and `fsck` passes afterwards | The same | 16 times 40 damaged blocks | Holds, but OTHER403 |
| 13 | Migration changes no byte, time or quota usage | Pools | All reads; 4,307 comparisons of attributes; 3 of `quota list`, on full disks | Holds |
| 14 | Closed files migrate by themselves | Pools | A one-off script with 50 files and default settings | Holds, but OTHER401 |
| 15 | Migrated data, small files included, survives any two servers, or all flash | Pools, library | 2,423 calls with two servers destroyed; 50 more losses under load. The script of 14 killed all 21 pairs of servers with three hard disks, after a replacement and two drains | Holds, but LOSS400; one hole waited twice (HANG290) |
| 16 | A third loss gives `EIO`, never wrong bytes | Pools | 2,956 calls, of which 572 gave `EIO`, and 8 timed out for an unavailable group | Holds |
| 17 | A lost overwrite of migrated data gives `EIO` until it is overwritten | Library | 31 losses and 37,405 reads, of which 2,980 gave `EIO`; none at the end | Holds |
| 18 | `status`, `fsck` and `find --damaged` report lost data | Operations | Each file with `EIO` must be listed | WRONG402 |
| 19 | Full flash spills, and `ENOSPC` needs full hard disks | Pools | No `ENOSPC` under load. A one-off script filled both pools to 99% three times, wiped a server twice, read everything and got all space back | Holds |
| 20 | A drain or a change of the code fails no request | Operations, pools | 14 drains and 17 changes under load | Holds |
| 21 | After a metadata restore, old segments have their newer data or give `EIO` | Operations | A one-off script: 80 files with random changes and migrations around one backup, 6,504 reads | Holds |
| 22 | Appends are atomic, ordered and take effect once | Library, mount | `append` and `modelled` | Holds |
| 23 | Truncated data does not return, and holes read as zeros | Library | `extend`, `sequential` and `modelled` | Holds |
| 24 | Names are linearizable, and an open removed file stays usable | Mount | `names` and `sequential` | Holds |
| 25 | The trash restores a file | Commands | 1,093 restores of files in all states of migration | Holds |
| 26 | Locks exclude across clients | Library, mount | `fcntl` and `flock`, without session expiry | Holds |
| 27 | Caches, mappings and all read paths are current; a follower sees a prefix | Caching, mount | `cached`, `rewritten`, `mapped`, `racing` and `follow` | Holds |
| 28 | Write-behind and read-ahead keep 1 and 4 | Library, mount | The streams | Holds |
| 29 | Handles survive a session expiry and a `remount` | Library, mount | 7 expiries and 11 remounts | Holds |
| 30 | Open files work without metadata servers; lost locks give `EIO` | Library, mount | Not checked | |
| 31 | Maintenance, rebalancing, upgrades, quota limits, the scrub's period, slow disks | Operations | Not checked | |
| 32 | Job names, unsupported features, MPI, old kernels | Mount | Not checked | |

Also not checked: five metadata hosts, racks, a base of several full stripes, clock drift, hung disks, and a real power loss.

### Repetition on be60a179

Another model ran the unchanged suite once with `--seed 300`, at a load average of up to 280. It took under 11 minutes, and ended with "0 of 5 runs failed".

| Seed | Faults | Calls | Violations | Longest call |
| --- | --- | --- | --- | --- |
| 300 | 32 | 130,680 | 0 | 8.7 s |
| 301 | 32 | 13,345 | 0 | 9.6 s |
| 302 | 29 | 115,250 | 0 | 11.7 s |
| 303 | 29 | 17,923 | 0 | 6.6 s |
| 304 | 14 | 50,543 | 0 | 8.5 s |
| All | 136 | 327,741 | 0 | |
