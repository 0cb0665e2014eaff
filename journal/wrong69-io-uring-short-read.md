# WRONG69: an io_uring read past the end of a file returned its bytes repeatedly

- **Found by** a model developer, as a failure of `test_open_descriptor_sees_each_change_of_other_mount` on Linux 7.3. A read of 100 bytes from a file with `old` returned
  100 bytes, `oldoldold...`.
- **Cause** (inferred from the results; that kernel's source was not read). Since the mount [declines `FUSE_ASYNC_DIO`](asynchronous-read-deadlock.md), the kernel completes such a read
  at once, but does not advance its position. io_uring continues a short read, and so asks for the rest of the buffer at the first offset.
- **Fix.** The mount records short reads. A request of the same thread with the offset and size of that continuation gets `EINTR`, unless the thread is in `read`, `pread` or
  a similar call. io_uring then returns the count that it has. A count of 0 would be a false end of file if the request were a new call.
- **Tests.** `test_io_uring_read_ends_at_end_of_file` and `test_read_with_offset_and_size_of_a_continuation_succeeds`.
- **Cost.** A new io_uring read, or a read of a process that the mount may not trace, gives `EINTR` once if it equals such a continuation.
- **Not covered.** A call that needs several requests, if the mount may not trace it or it has more than 256 buffers, and a continuation that arrives after a `remount`.
  Short writes were not checked. The file position has [the same cause](loss53-io-uring-file-position.md).
