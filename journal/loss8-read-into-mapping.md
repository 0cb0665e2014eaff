# LOSS8: data that `read` put into a shared mapping was lost

- **Found by** a model tester. Pages were wrong in the file after `msync` if anyone opened or wrote it meanwhile.
- **Cause.** A direct read pins its buffer. An invalidation removes the pinned pages from the file, and the data lands in the removed pages.
- **Fixed:** an open on the same node. Its reply has `FOPEN_KEEP_CACHE` once pages have been read under the present leases.
- **Test.** `test_read_into_mapping_reaches_file` in `test_mount_data_races.py`; its `mmap` case is an expected failure.
- **Still open:** an `mmap` on the node, a notice from another client, and an expiry. In Linux 6.12, `fuse_file_mmap` calls `invalidate_inode_pages2` for each
  mapping of a direct file and sends no request. `invalidate_complete_folio2` removes a clean page whatever its references, and `fuse_release_user_pages`
  dirties the buffer only after the reply. No request names the buffer, and the source may be another file system, so the mount can neither wait nor refuse.
- **Options not built.** Without `FOPEN_DIRECT_IO`, `read` would come from pages, which can be stale after a pause. A notice with the written range, or a
  comparison of each page with the servers' data, would spare the pages that the other client has not changed, but not the other cases.
