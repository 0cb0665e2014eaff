# An AIO read into a mapping blocked the mount permanently

- **Found by** a model developer, from the kernel's source, and reproduced. The mount's process was in state D until a forced unmount.
- **Cause.** `fuse_aio_complete_req` locks the buffer's pages in the thread that replies. An invalidation held one of them until that thread answered its write-back.
- **Fix.** The mount declines `FUSE_ASYNC_DIO`, so the caller's own thread completes each request. `fairfs remount` cannot change that flag; an unmount is needed.
- **Test.** `test_asynchronous_read_into_mapping_does_not_block_mount` in `test_mount_data_races.py`.
- **Cost.** `io_submit` runs one request at a time. 512 overwrites of 4 KiB took 1.39 s in one run at load 80; the tester measured 0.08 s before, for an unshared file. io_uring uses its worker threads (not measured).
