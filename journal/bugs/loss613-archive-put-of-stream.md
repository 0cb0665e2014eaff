# LOSS613: `put --archive /dev/stdin` stored no data

- **Found by** a model tester. The command exited with 0 and created a FIFO.
- **Cause.** It followed the argument to the pipe, and copied that as a special file.
- **Fix.** `--archive` refuses a path that names a descriptor, as it refuses `-` in `get`.
- **Test.** `test_archive_put_of_stream_stores_no_data.py`.
- **Cost.** A regular file on standard input is refused too.
- **Missed at first.** `/proc/thread-self/fd/0` was not taken for a descriptor (`test_archive_put_of_thread_descriptor_stores_no_data.py`).
