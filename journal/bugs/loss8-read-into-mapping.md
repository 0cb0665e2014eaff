# LOSS8: data that `read` put into a shared mapping was lost

- **Found by** a model tester. Pages were wrong in the file after `msync` if anyone opened or wrote it meanwhile.
- **Cause.** A direct read pins its buffer. An invalidation removes the pinned pages from the file, and the data lands in the removed pages.
- **Fixed:** an open on the same node. Its reply has `FOPEN_KEEP_CACHE` once pages have been read under the present leases.
- **Fixed:** `read`, `readv`, their positional forms and AIO on the same mount, whatever drops the pages. If pages may have been dropped since the thread's previous read, the mount
  finds the buffer in /proc. If that is a shared mapping of one of its files, it writes the data there before it replies. Pinned pages are dirty, so a write-back shows even a drop by `mmap`.
  AIO is [synchronous](asynchronous-read-deadlock.md), so its buffer is visible.
- **Fixed:** io_uring on the same mount. The submission queue is readable, but an entry can be old or reused, so the mount writes nothing by it. It answers `EAGAIN` if
  a possible buffer has been [written back and dropped](wrong58-ring-read-beside-msync.md) since the thread's previous read, and `io_uring` then repeats the read with the present pages.
  `test_ring_read_into_dropped_mapping_is_repeated` shows it. Under continuous drops of the buffer the program gets the `EAGAIN`.
- **Failed attempt.** The mount looked back 1.5 s from the request. A model tester showed that pinning 32 MiB takes longer on busy disks.
- **Tests.** The five with `into_mapping` in their names in `test_mount_data_races.py`, and the testers' scripts.
- **Cost.** After a write-back or such a drop, and during a drop, each thread's next read reads /proc. Such a cached read of 4 KiB took 214 to 821 us in place of 9 to 13 us in the first version
  (three medians, at load 200). A read into a mapping then also waits for a durable write.
- **Fixed:** `read`, its variants and AIO from another mount of the node. A mount registers the processes that may have writable mappings, by a lock of one byte of /dev/fuse (`MapperRegistry`).
  For those, the source copies the data into the mapping before it replies, and repeats each page until it reads back equal. `test_read_into_mapping_reaches_file` with source 1 failed before.
  Each direct read costs one `fcntl`, and one of a registered process also a read of /proc on another thread. A child that has inherited the mapping is registered only by a page fault that reaches the mount.
- **Still open:** a source on another kind of file system or in another PID namespace, io_uring from another mount, an io_uring read whose entry is gone while another entry reads the same range into other memory (expected failures),
  and a mount that may not trace the process.
- **Why the page cannot stay** (Linux 6.12.124). `fuse_file_mmap` calls `invalidate_inode_pages2` for each mapping of a direct file. `invalidate_complete_folio2` removes a clean page
  whatever its references, and `fuse_launder_folio` cleans it whatever the reply, so a file system cannot refuse. `FUSE_NOTIFY_STORE` in place of the mount's own invalidations would not stop that one,
  and would overwrite concurrent stores. Another thread can then read the page again before the transfer ends. From there to the caller's load of the old bytes the mount gets no request:
  `fuse_release_user_pages` dirties a page that has no file. So only the mount that serves the read can repair it.
- **Failed attempt, for two io_uring reads of one range.** Once a queue had wrapped around, the mount ignored its entries and took every mapping for a possible buffer. Beside a mapping
  that was dropped about every 10 ms, 4,673 of 20,816 reads into heap memory then failed with `EAGAIN`, against none of 28,320. The change was undone.
- **Experiments for other sources** (Linux 7.3, one run each). A read of one page from a paused mount that may not trace the reader overlapped another process's `mmap`.

  | Variant | New bytes in the mapping and the file | Conclusion |
  | --- | --- | --- |
  | Unchanged | 0 | That `mmap` sends no notice, so ranged notices cannot help |
  | The page is also in a pipe | 0; the pipe has all 4,096 | Loads stay wrong until a repair, which would overwrite later stores |
  | The write-back stays unread until the transfer has ended | 4,096 | A delay works. The reader meanwhile waits for the page's lock |

- **Failed attempt: that delay in the mount** ([the patch](../../experiments/delayed-write-back.patch)). Each write-back waited for up to 1.5 s while a thread of an opener was in a read with `O_DIRECT`,
  and then fetched its pages with `FUSE_NOTIFY_RETRIEVE`. The table has the lost reads from ext4 in `mount/direct_read_into_mapping_is_lost`, in one run of 15 s each at a load average of 200 to 280.

  | Pages dropped by | Read | Unchanged | With the delay | Also for running threads |
  | --- | --- | --- | --- | --- |
  | `mmap` | 64 KiB | 16 of 11,287 | 1 of 10,821 | 0 of 22,110 |
  | `mmap` | 4 MiB | 3 of 77 | 1 of 5 | 0 of 21 |
  | Another node's write | 64 KiB | 24 of 3,646 | 3 of 180 | 2 of 156 |
  | Another node's write | 4 MiB | 12 of 35 | 2 of 15 | 8 of 15 |

  /proc shows no system call for a running thread, so the last variant holds each write-back for its whole timeout beside a thread that computes. The losses beside another node were not traced.
  By the source, a read pins its pages in turn, and the fault of a later one can wait for the very drop that the delay holds up. /proc also shows no transfer of io_uring or AIO. The patch was not kept.
- **Options not built.** Without `FOPEN_DIRECT_IO`, `read` would come from pages, which can be stale after a pause. A notice with the written range, or a
  comparison of each page with the servers' data, would spare the pages that the other client has not changed, but not the other cases.
- **Mounts with separate device nodes**, found by a model tester and open. The mounts tell each other of their mappers by locks of `/dev/fuse`, which belong to that node's inode and use process ids. With a node of its own, as in a container,
  a mount sees none: `mount/read_into_mapping_is_lost_with_private_device_node` lost 9 of 863 reads. Reading the reader's /proc/PID/maps would cost that for every read, and was not tried.
