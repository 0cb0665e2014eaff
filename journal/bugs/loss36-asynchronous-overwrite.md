# LOSS36: an asynchronous overwrite was appended

- **Found by** a model tester, with AIO. The overwrite succeeded, but its data went to the end of a shared file if the thread next called `pwritev2` with `RWF_APPEND`.
  A model developer then found the same with io_uring.
- **Cause.** The mount took the flags of a write from whichever system call /proc showed for the thread. An AIO request arrived after `io_submit` had returned.
  io_uring runs a linked request on the return path of any call, which /proc still shows.
- **Fix.** AIO is [synchronous](asynchronous-read-deadlock.md). A call counts only if its descriptor has the request's inode. If the request's offset also contradicts
  the call, and the process uses io_uring, the call counts only if its buffer starts with the request's data.
- **Tests.** In `test_mount_asynchronous_io.py`: `test_ring_overwrite_on_return_path_of_append_keeps_its_offset`, which failed with synchronous AIO alone, and
  `test_aio_write_is_complete_when_submission_returns`. The tester's script has 20 of 20 overwrites in place.
- **Cost.** A write at the end of a file, or to a shared one, reads one more file of /proc. Not measured.
- **Limit.** If a thread both appends to a file and writes at the explicit offset of its end, one of them through io_uring, both can be taken for the kind of the system call.
  They differ only if another client extends the file at that moment, in which case the explicit offset overwrites that client's data.
