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
- **Still open:** a source on another mount or file system, an io_uring read whose entry is gone while another entry reads the same range into other memory (expected failures),
  and a mount that may not trace the process.
- **Why the page cannot stay** (Linux 6.12.124). `fuse_file_mmap` calls `invalidate_inode_pages2` for each mapping of a direct file. `invalidate_complete_folio2` removes a clean page
  whatever its references, and `fuse_launder_folio` cleans it whatever the reply, so a file system cannot refuse. `FUSE_NOTIFY_STORE` in place of the mount's own invalidations would not stop that one,
  and would overwrite concurrent stores. Another thread can then read the page again before the transfer ends. From there to the caller's load of the old bytes the mount gets no request:
  `fuse_release_user_pages` dirties a page that has no file. So only the mount that serves the read can repair it. For a source on another file system no fix is possible.
- **Failed attempt, for two io_uring reads of one range.** Once a queue had wrapped around, the mount ignored its entries and took every mapping for a possible buffer. Beside a mapping
  that was dropped about every 10 ms, 4,673 of 20,816 reads into heap memory then failed with `EAGAIN`, against none of 28,320. The change was undone.
- **Options not built, for other sources.** Delaying the write-back until the transfer has ended needs the transfer, which /proc does not show for io_uring or AIO. A reference
  to the dropped page in a pipe would let a later `msync` save the data, but loads would give the old bytes until then, and the repair would overwrite later stores.
- **Options not built.** Without `FOPEN_DIRECT_IO`, `read` would come from pages, which can be stale after a pause. A notice with the written range, or a
  comparison of each page with the servers' data, would spare the pages that the other client has not changed, but not the other cases.
