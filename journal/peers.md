# Comparing with Ceph and GlusterFS

Release 0.1.0's figures are among the [earlier measurements](earlier-measurements.md#against-other-file-systems). All systems use the same block
devices, so fairfs also goes through the loop driver and FUSE.

## Commit d8321eb6, with flash and erasure codes

```bash
sudo tools/peers/compare.py workloads/main-job-small.toml --duration-s 15 --systems ceph fairfs
sudo tools/peers/compare.py workloads/main-job-small.toml --duration-s 8 --disk-size 1GiB --flash-size 2GiB --systems ceph-pool fairfs-flash-ec
sudo tools/peers/compare.py tools/peers/sustained-checkpoint.toml --disk-size 5GiB --systems ceph-tier-ec fairfs-flash fairfs-flash-ec
sudo tools/peers/compare.py tools/peers/sustained-checkpoint.toml --disk-size 5GiB --duration-s 20 --systems ceph-log ceph-log-ec
sudo tools/peers/compare.py tools/peers/cold-restart.toml --systems ceph ceph-tier-ec fairfs fairfs-flash fairfs-flash-ec
sudo tools/peers/io500.py
```

An otherwise idle 32-core AMD EPYC virtual machine ran one cluster at a time, in three rounds of all Ceph runs and then all fairfs runs. The host took under 1 core
in each run, except 2 and 3 cores in the first runs of `ceph-tier-ec`'s checkpoint and `ceph`'s restart. Each of 8 servers has a **modelled** hard disk (128 MiB/s, 4.5 ms seek, 1 ms flush),
and where stated a modelled flash drive (3,000 MiB/s, 0.02 ms; 1 GiB by default). Both are loop devices on a FUSE daemon, which adds latency and CPU cost to flash.
Ceph is Debian 12's 16.2.15, through librados with no metadata server. fairfs has its default settings, with security on. Cells are the median and range of three runs unless stated.

| System | Flash holds | Hard disks hold | A write is acknowledged from |
| --- | --- | --- | --- |
| `fairfs`, `ceph` | None | Two copies | Two hard disks |
| `fairfs-flash`, `fairfs-flash-ec` | The write pool | Two copies, or 4+2 | Two flash drives |
| `ceph-log` | BlueStore's log and database, none of which spilled | Two copies | Two hard disks |
| `ceph-log-ec` | The same | 4+2 | Six hard disks. Only this system survives two failures from the acknowledgement on |
| `ceph-tier-ec` | A write-back cache tier, the closest match to fairfs's design | 4+2 | Two flash drives |
| `ceph-pool` | A pool for the output, which nothing drains | Input files | Two flash drives |

### Checkpoint

The targets are 3 times Ceph's rate at a third of its read p99. **Both are met only against `ceph-log-ec`**, which is Ceph's slowest set-up with flash.

| Case | System | MiB/s | Read p99, ms | Write p99, ms | fairfs's ratios: rate, read p99 |
| --- | --- | --- | --- | --- | --- |
| Hard disks alone; limit 466 | `fairfs` | 400 (399-402) | 9.8 (9.7-9.9) | 101 (100-106) | |
| | `ceph` | 189 (184-190) | 23.7 (23.2-27.1) | 126 (121-126) | **2.1, 0.41** |
| Sustained, two copies; limit 466 | `fairfs-flash` | 332 (328-354) | 13.8 (13.6-14.4) | 625 (617-680) | |
| | `ceph-log` | 369 (368-374) | 29.4 (28.3-30.9) | 85 (79-85) | **0.90, 0.47** |
| Sustained, 4+2; limit 621 | `fairfs-flash-ec` | 531 (531-532) | 12.3 (12.2-12.5) | 407 (359-460) | |
| | `ceph-log-ec` | 144 (122-146) | 210 (178-308) | 202 (200-284) | 3.7, 0.06 |
| | `ceph-tier-ec`, one run | 426 | 231 | 124 | **1.2**, 0.05 |
| Burst that stays on flash | `fairfs-flash-ec` | 2,089 (1,979-2,252) | 10.6 (10.3-13.0) | 22 (18-25) | |
| | `ceph-pool` | 761 (745-884) | 56 (26-57) | 50 (42-54) | **2.7**, 0.19 |

- The sustained rows leave out the first 10 s. fairfs's flash fills in the first 5 s, which averaged 638 to 813 MiB/s. Afterwards the hard disks write 1.5 or 2 times the job's bytes, so flash adds nothing to the rate.
- **The burst never fills flash**: each checkpoint is deleted before it migrates, and neither system writes to a hard disk.
- With its default code, fairfs has 1.4 times the rate of `ceph-log`, at 0.42 of its read p99. Three times `ceph-log`'s rate exceeds the disks' bandwidth.
- The other two runs of `ceph-tier-ec` did not end within 100 s. We did not find the cause. It also hung with drives of 512 MiB, so these small drives may have filled.

### Restart

The target is 4 times. Input files have left flash before the timing, and the devices' counters show that every byte came from a hard disk.

| Case | fairfs, MiB/s | Ceph, MiB/s | Ratio |
| --- | --- | --- | --- |
| Hard disks alone | 854 (565-863) | 113 (111-113) | 7.5 |
| Flash and 4+2, against `ceph-tier-ec` | 805 (801-852) | 406 (405-411) | **2.0** |
| Flash and two copies, one run | 704 | | |

The cache tier writes and promotes whole objects of 4 MiB, which acts as a sort and a read-ahead. We do not know why one fairfs run got 565; the host took no CPU time in it.

### IO500 phases

These are ior and mdtest 4.0.0 with the IO500's options and order, but with a **stonewall of 5 s** in place of 300 and no find phase, so there is no score. 16 ranks use 4 FUSE mounts, and read or
delete what another mount wrote. ior and mdtest verified the data. Flash drives have 4 GiB, and **the runs are shorter than flash takes to fill**. CephFS has its data and metadata on flash, one metadata server, and `ceph-fuse`
with its default buffering; this kernel has no CephFS client, which is usually faster. fairfs acknowledges each write and create when it is durable, but its metadata servers' state is in memory, not on modelled flash.

| Phase | `fairfs-flash-ec`, two runs | `ceph-pool` |
| --- | --- | --- |
| ior-easy write, MiB/s | 1,884, 1,950 | 2,020 (927-2,055) |
| ior-easy read | 592, 699 | 1,435 (1,250-2,489) |
| ior-hard write | 297, 309 | 18 (18-19) |
| ior-hard read | 191, 264 | 251 (238-258), for only 0.4 s |
| mdtest-easy create, files/s | 2,850, 3,409 | 1,333 (1,302-1,428) |
| mdtest-easy stat | 65,416, 74,983 | 6,506 (6,373-6,961) |
| mdtest-easy delete | 5,150, 5,237 | 1,066 (981-1,082) |
| mdtest-hard create | 891, 926 | 501 (462-533) |
| mdtest-hard stat | 36,901, 39,711 | 4,004 (3,929-4,058) |
| mdtest-hard read | 3,361, 3,442 | 1,239 (1,085-1,273) |
| mdtest-hard delete | 891, 910 | 425 (406-466) |

ior-easy takes 60% of fairfs's flash, and closed files migrate from 40%. So fairfs probably read them from hard disks while Ceph read from flash; the counters were not recorded.

### Where Ceph wins

- The sustained rate with two copies, by 11%. fairfs is then also 17% slower with flash than without, although its hard disks have the same bytes to write.
- Write latency once flash is full: a p99 of 85 to 202 ms against 407 to 625, and a slowest request of 0.1 to 0.4 s against 0.9 to 1.0 s. fairfs [paces](sustained-writes.md) its writers by delays of up to 1 s.
- ior-easy's read, by about 2 times. Its write, and ior-hard's read, are about equal.

### Tuning Ceph

Single runs on a heavily loaded machine, with 4 servers (6 for 4+2) and a disk model slowed 4 times (2 for the tier's restart) to make CPU time matter less. Only large differences mean anything. The choices are bold.

| System and limit, MiB/s | MiB/s |
| --- | --- |
| `ceph-log`, 58 | **Data written directly** 48, also with 1 or 2 threads for each shard; data deferred through the log on flash 31, with a log that spilled |
| `ceph-log-ec`, 116 | Shards deferred 38; **written directly** 42; with an erasure stripe unit of 16 KiB 42; with a file stripe unit of 1 MiB 28 |
| `ceph-tier` restart, 256 | 16 objects in a stripe for each server 93; **4 for each server** 123 |

Deferral also lost on unslowed disks at real-time priority, by 132 to 160 MiB/s on 6 servers, with no spill, but it had the lower read p99: 30 against 50 ms. Larger deferred batches gave 121.

We guessed that Ceph gains from flash by passing data through its log. It gains by taking RocksDB's commits off the hard disk, which doubles its rate.
The first tuning runs were several times too slow, mainly because all of Ceph's daemons shared one session, and so one CPU share. They now get one each, as fairfs's do. On the idle machine that changed nothing: 189 against 186 MiB/s.

Not run, for lack of time: `ceph-ec`, restarts of `ceph-log` and `ceph-log-ec` at full size, the `sequential` workloads, GlusterFS, and a newer Ceph.

## The peers' settings in release 0.1.0

Single runs, four at a time on 32 cores. Runs that overlapped other clusters' start-up were slower: the same Ceph settings gave
127 and 163 MiB/s. So small differences mean little. The chosen settings are bold, and are in `tools/peers/settings.toml`.

| System and workload | MiB/s, with the small read p99 in ms |
| --- | --- |
| Ceph, `main-job-small` | 12 threads for each shard 127-163 (49-76); 5 threads 152 (50); 24 threads 128 (130); no deferred writes 128 (54); deferred 64 KiB writes 85 (36); stripe unit 128 KiB 159 (37), 256 KiB 151 (80); bitmap allocator 157 (35), stupid 152 (38); direct BlueFS 155 (39); mclock 183 (47); 4 clients 170-187 (29-56); **mclock and 4 clients 186 (27)** |
| GlusterFS, `main-job-small` | 64 threads 44 (73); write-behind 38 (47); 16 threads 56 (50); least loaded replica 57 (43); overwriting 62-70 (49-56); the same without `ensure-durability` 58 (60); **overwriting and 16 threads 81 (60)**; the same with the least loaded replica 74 (46) |
| Ceph, `restart-read-small` | Stripe unit 64 KiB 94, **128 KiB 106**, 1 MiB 92, 4 MiB 95; 48 threads 97 |
| GlusterFS, `restart-read-small` | Device read-ahead 128 KiB 354, 1 MiB 298, the kernel's default 499, 4 MiB 386-399, 16 MiB 383; **4 MiB and 16 threads 456**; 4 clients 283-312; 64 MiB shards 239; least loaded replica 194; client read-ahead 26 |
| Ceph, `sequential-write` | **Stripe unit 4 MiB 362**, 1 MiB 342; 5 threads 352 |
| GlusterFS, `sequential-write` | New files 283; write-behind 298; 16 MiB shards 249; **overwriting 302** |
| Ceph, `sequential-read` | One client 618, **several 703**; stripe unit 1 MiB 558 |
| GlusterFS, `sequential-read` | Read-ahead 128 KiB 646, 4 MiB 801; **4 MiB and the least loaded replica 835** |

## Wrong guesses

**That no peer reads a checkpoint back quickly.** An earlier study measured 178 MiB/s for GlusterFS and 115 for Ceph, and the
target of 4 times came from those. With preallocated shards GlusterFS reads about twice as fast, presumably because XFS then
keeps each shard contiguous. Four times that exceeds the disks' bandwidth.

**That fairfs loses large requests on unthrottled disks.** It first read 1,632 and wrote 1,522 MiB/s, against Ceph's 5,839
and 2,416. The benchmark ran all of fairfs's processes on one client thread, while Ceph had eight clients. With four processes
for each client, fairfs gave 6,116 and 2,496. The loop devices are not the limit: fio reads 21 and writes 15 GiB/s on them.

**That fairfs performs the same on a block device as on the model inside the server.** The checkpoint first fell from about 405
to 287 MiB/s, and Ceph won `sequential-write` by 327 to 317. A longer lead time ([cpu-scheduling.md](cpu-scheduling.md)) gave 402.
We then suspected that slices in flight reach the disk out of order. A trace inside `model_disk`, of an 8 s run at 386 MiB/s,
shows that they do not:

| Disk time | Share |
| --- | --- |
| Transfers | 76.2% |
| Seeks to and from small reads | 9.7% |
| Seeks between writes | 0.5% |
| Flushes | 4.1% |
| Idle before a flush, which is submitted when the earlier writes have completed (0.5 ms each) | 2.1% |
| Idle after a flush: about 0.4 ms each, and longer when a large commit has emptied the queue | 6.7% |
| Other idle time | 0.7% |

That latency is learned as flush time, which makes commits larger. A `commit_flush_ratio` of 7, 10, 13 and 20 gave 363, 375,
375 and 363 MiB/s (means of two runs, four clusters at a time), with up to 13 MiB/s between equal runs, so we did not change it.

## Failures

- `glfs_pwrite` returned `EIO` when 250 writers started on a sparse sharded file, and retries did not help. Preallocating the
  file, so that writers do not race to create each shard, removed the error.
- Ending `compare.py` by a signal left its disk files in `/dev/shm`. It now mounts its own.
