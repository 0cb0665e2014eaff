# HANG14: `SIGKILL` does not end some waiting processes (open)

**Found by** two model testers. During a failure, a process with a dirty mapped page, or one that appends behind another process of its node,
was alive 30 s after `SIGKILL`.

**Cause.** Both wait in the kernel, uninterruptibly, for a request that is not their own, so the mount gets no interrupt.

- `fuse_dio_lock` in `fs/fuse/file.c` takes `inode_lock`, which is not killable, for an append or an extending write. The second process has sent
  no request. Only failing the first process's write would release it, and that process must keep waiting. So a file system cannot fix this case.
- `msync`, `munmap` and an exit wait for the write-back, whose request names no process.

**Options for the second case, neither built.** Failing the write-back would lose the stores of every process that maps the page. Answering it early and
finishing it in the background loses nothing, but a live process's `munmap` could then return before its data is stored, and the mount does not
know which processes map a file. All later reads, writes and syncs of the file would also have to wait for it.

**Why no reply is right for it** (Linux 6.12.124). `fuse_vma_close` and `fuse_flush` call `write_inode_now`, and `fuse_fsync` calls `file_write_and_wait_range`. These, and `fuse_set_nowrite`,
wait uninterruptibly before the process sends any request. Only the write-back's reply ends that wait, and it does so for every waiter. An error marks the pages clean. A success releases a live process's
`munmap`, which sends no later request, before other nodes can read its stores.

**Test.** `test_waiting_process_can_be_killed`, which is expected to fail.
