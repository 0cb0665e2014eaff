# WRONG58: an io_uring read gave `EAGAIN` beside an `msync`

- **Found by** a model tester, in the unreleased fix of LOSS8. Reads into heap memory failed while another thread synced a mapping of another file.
- **Cause.** If the read's entry is reused or selects a buffer, each shared mapping of the process may be its buffer. Any write-back counted as a drop, and
  a read with `IOSQE_ASYNC` is repeated only once.
- **Fix.** The agent makes the written-back pages dirty again, with a `process_vm_writev` whose source is unreadable and which so changes no byte. A page that has been
  dropped is read again by that fault, and only then is the reply `EAGAIN`. The others cannot be dropped without another write-back, after which the step is repeated.
- **Tests.** `test_ring_read_with_reused_entry_succeeds_beside_write_backs` in `test_mount_asynchronous_io.py`. `test_ring_read_into_written_back_mapping_reaches_file`
  shows that the drop of a clean page is still noticed. The tester's script has 0 of 1,280 reads failing, in three runs.
- **Cost.** Such a read can wait for a running write-back, and those pages get one more write-back without changes. Not measured.
- **Still open.** If a page of a mapping is dropped during each repetition, the mount cannot tell whether it was the buffer, and a success could lose the data.
  That case of the first test is an expected failure. The read also fails after 64 MiB of such pages, or 5 s.
- **Option not built.** Checking only that the pages are still mapped: an `mmap` could drop a clean page between that check and the reply.
- **Why no reply is right in the open case.** `fuse_read_args_fill` in fs/fuse/file.c sends the handle, offset, size and flags, and no address. `__io_prep_rw` in io_uring/rw.c copies the address
  into the kernel at the submission, so a reused entry leaves no other copy. A success would lose the data if the dropped page was the buffer, and an error is false if it was not.
- **Failed attempt.** Ignoring dropped pages if the buffer is unknown lost the read's data in `test_ring_read_into_dropped_mapping_is_repeated` and `test_ring_read_into_written_back_mapping_reaches_file`.
- **Not ended by [the generic path](../kernel-traits.md).** That `EAGAIN` protects a read into a mapping (LOSS8), whatever the descriptor's mode.
- **A second cause,** in 4 of 160 runs of the case with `fsync` alone. The mount remembered a file's last 1,024 write-backs, and took a longer history for a drop. A read that lasted 0.3 s, twice, saw more.
  With the reads limited to 8 MiB/s, 3 of 3 runs failed. Each page now has the time of its last write-back, and only drops go into the bounded history: 0 of 3. Test: `OriginalPagesTest`.
