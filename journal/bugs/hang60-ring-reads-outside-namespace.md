# HANG60: io_uring reads from outside the mount's PID namespace are slow

**Fixed** by [a test of the kernel and its generic path](../kernel-traits.md). The guard that the rest of this file describes is deleted.

- **Found by** a model tester, in the unreleased third fix of [WRONG69](wrong69-io-uring-short-read.md). On a heavily loaded machine, 300 reads took 2.7 s in place of 6 ms.
- **Cause.** The mount answers their polls with no events until io_uring leaves the read to a worker.
- **Why that fix stays.** Without it such a reader gets repeated bytes.
- **Why there are so many polls** (Linux 6.12.124). `io_req_alloc_apoll` gives up only after 128 attempts. `__io_arm_poll_handler` would do so at once for a file without a wait queue, but `fuse_file_poll`
  registers one before each request.
- **Failed attempts.** Answering the poll with an error left 300 reads at 0.9 s. Reporting the file as ready, and refusing only a short read with `EAGAIN`, made them take 11 ms.
  But a read with `IOSQE_ASYNC` then returned that `EAGAIN`, as a concurrent `pread` could: all these callers have thread id 0.
- **Test.** `mount/ring_reads_outside_namespace_are_slow`, which is expected to fail.
