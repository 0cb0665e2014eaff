# LOSS8: data that `read` put into a shared mapping was lost

- **Found by** a model tester. Pages were wrong in the file after `msync` if anyone opened or wrote it meanwhile.
- **Cause.** A direct read pins its buffer. An invalidation removes the pinned pages from the file, and the data lands in the removed pages.
- **Fixed:** an open on the same node. Its reply has `FOPEN_KEEP_CACHE` once pages have been read under the present leases.
- **Fixed:** a `read` or `pread` on the same mount, whatever drops the pages. If pages may have been dropped from 1.5 s before the request on, the mount finds the buffer in
  /proc. If that is a shared mapping of one of its files, it writes the data there before it replies. Pinned pages are dirty, so a write-back shows even a drop by `mmap`.
- **Tests.** `test_read_into_mapping_reaches_file` and `test_read_into_mapping_changes_only_its_buffer` in `test_mount_data_races.py`, and the tester's script.
- **Cost.** For 1.5 s after a write-back or such a drop, every `read` on the mount reads /proc. A cached read of 4 KiB then took 214 to 821 us in place of 9 to 13 us (three medians, at load 200). A `read` into a mapping then also waits for a durable write.
- **Still open:** a source on another mount or file system (an expected failure of the first test), `readv`, AIO, io_uring, a mount that may not trace the process, and a request that
  takes over 1.5 s to reach the mount. In Linux 6.12, `fuse_file_mmap` calls `invalidate_inode_pages2` for each
  mapping of a direct file and sends no request. `invalidate_complete_folio2` removes a clean page whatever its references, and `fuse_release_user_pages`
  dirties the buffer only after the reply. No request names the buffer.
- **Options not built.** Without `FOPEN_DIRECT_IO`, `read` would come from pages, which can be stale after a pause. A notice with the written range, or a
  comparison of each page with the servers' data, would spare the pages that the other client has not changed, but not the other cases.
