# Comparing with Ceph and GlusterFS

The figures are in [docs/performance.md](../docs/performance.md#against-other-file-systems). All systems use the same block
devices, so fairfs also goes through the loop driver and FUSE.

## The peers' settings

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
