# WRONG69: an io_uring read past the end of a file returned its bytes repeatedly

**Fixed** by [a test of the kernel and its generic path](../kernel-traits.md). The guard that the rest of this file describes is deleted.

- **Found by** a model developer, as a failure of `test_open_descriptor_sees_each_change_of_other_mount` on Linux 7.3. A read of 100 bytes from a file with `old` returned
  100 bytes, `oldoldold...`.
- **Cause** (inferred from the results; that kernel's source was not read). Since the mount [declines `FUSE_ASYNC_DIO`](asynchronous-read-deadlock.md), the kernel completes such a read
  at once, but does not advance its position. io_uring continues a short read, and so asks for the rest of the buffer at the first offset.
- **Fix.** The continuation gets `EINTR`, and io_uring then returns the count that it has. The mount identifies it by `FUSE_POLL`: io_uring arms a poll with distinct events before a retry.
  The mount sends a wake-up before its reply, so the kernel polls again directly before the continuation, in the same thread. A worker (`IOSQE_ASYNC`) continues directly after the first poll.
  A retry after the mount's own `EAGAIN` or `EOPNOTSUPP` is served. `remount` keeps the state.
- **Failed attempts.** The first fix matched the offset and size of the continuation. A model tester showed that a new read can equal it: that read got a false `EINTR`, and the continuation
  then got repeated bytes. A record without a continuation gave `EINTR` in a reader's next pass, and a continuation that ran during a `read` of an eventfd was served.
  Replying to the armed poll without events failed with `IOSQE_ASYNC`, whose retry then runs in any worker.
- **Tests.** `test_io_uring_read_ends_at_end_of_file`, `test_read_with_offset_and_size_of_a_continuation_succeeds`, and the scripts `ring_read_repeats_bytes_past_end`,
  `ring_reread_gives_false_eintr` and `ring_random_reads_end_at_end_of_file`, which all fail with the first fix.
- **Cost.** One more request for each io_uring read or write and each `poll`, `select` or `epoll_ctl` of a file, and three more for a short io_uring read. The time was not measured.
  The events of the polls are a detail of the kernel, and were verified only on Linux 7.3.
- **Open.** Readers outside the mount's PID namespace all have thread id 0, so concurrent ones and workers are not identified. If the file is truncated to the read's offset before the
  continuation, the kernel does not send it, and the thread's next `read` of the descriptor gets its `EINTR`. The thread's system call cannot decide that case, because a continuation
  can run on the return path of an equal `pread`. A `poll` for exactly `POLLIN`, `POLLRDNORM`, `POLLPRI`, `POLLRDHUP` and the output flag `POLLNVAL`
  equals the kernel's poll, and gives the thread's next read `EINTR` too.
- **Not checked.** Short writes. The file position has [the same cause](loss53-io-uring-file-position.md).
- **Also open,** found by a model tester in the second fix. The `SQPOLL` thread counts as a worker, so with `O_NONBLOCK` a read that follows a short one gets `EINTR`.
  A kernel whose poll an earlier release has refused sends none after a `remount`, and the bytes repeat. That script needs `FAIRFS_OLD_BUILD`, and is skipped without it.

## The third fix

- **Outside the PID namespace,** the poll for `POLLIN` gets no events. io_uring then gives up its nonblocking attempts, and `__io_read` in io_uring/rw.c never continues a blocking read.
  That costs a series of polls for each such read: a model tester measured 1.3 to 2.7 s for 300 cached reads on a busy machine, against 0.006 s before
  ([HANG60](hang60-ring-reads-outside-namespace.md)). A poll has no offset or length, so the mount cannot limit this to reads that will be short.
  With `O_NONBLOCK` the kernel omits that poll, so that case stays open.
- **`SQPOLL`.** Its thread, named `iou-sqp-`, no longer counts as a worker.
- **After a truncation,** a request is served if it equals the `read` or `pread` in which its thread waits, and no recent short read lacked exactly its length. A request of 1,016 KiB or more
  can continue a longer call, so it still gets `EINTR`, as do vectored and untraceable ones.
- **Tests.** The scripts `ring_read_from_outer_pid_namespace_repeats_bytes`, `polled_ring_batch_gives_false_eintr` and `read_after_truncated_ring_read_gives_false_eintr` failed before.
- **Still open after a `remount` from 0.2.0.** `fuse_file_poll` in fs/fuse/file.c sets the connection's `no_poll` after one `ENOSYS`, and no message clears it. Unmount instead.
