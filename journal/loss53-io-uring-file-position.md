# LOSS53: io_uring does not advance the file position

- **Found by** a model developer, on Linux 7.3. Writes of `aaa` and `bbb` with offset -1 left `bbb` and position 0; a local file had `aaabbb`. Two such reads returned the same bytes.
- **Cause** (inferred). The kernel's path for asynchronous calls on a `FOPEN_DIRECT_IO` file does not advance the position that io_uring copies back.
- **Failed attempt.** Accepting `FUSE_ASYNC_DIO` gave the same results.
- **Open.** No reply sets a file position, and the request equals one with an explicit offset. Refusing it would need the submission entry, and was not tried.
- **Test.** `test_io_uring_read_advances_file_position`, expected to fail.
