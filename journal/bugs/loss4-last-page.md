# LOSS4: `msync` wrote zeros over another mount's write

- **Found by** a model tester. 2 to 3% of the records that one mount appended became zeros while another changed the last page through a mapping.
- **Cause.** A last page that was read between the invalidation and the new size had bytes past the kernel's size. The kernel zeroes those at a
  write-back, and the next write-back took the zeros for changes.
- **Fix.** Page reads end at the size. Before the size grows, the last page is dropped until no read has brought it back, and its read then waits
  for the new size. If a write-back still ends before a page's data, later zeros there are no changes, and the page is dropped.
- **Second cause,** found by the test itself (6 of 100 runs under load). The 2 ms could end before a slow probe had applied the size. A write-back then zeroed the page
  past the old size, and was sent up to the new one. Zeros past the old size are now no changes in a page that was read so early, and that page is dropped before the
  write is acknowledged (0 of 150 runs).
- **Third cause.** That fix lost a program's own store of zero into the new bytes. If the file may have a writable mapping, the read now waits for the confirmed size.
  After the 2 ms the agent raises the size with a `FUSE_NOTIFY_STORE` of an unreadable byte, which sets the size before it locks the page.
  `test_store_of_zero_into_bytes_of_running_append_is_kept` shows it.
- **Test.** `test_write_back_of_last_page_keeps_later_writes` in `test_mount_data_races.py`.
- **Cost.** A read of the last page waits up to 2 ms while the file grows, or until the size is confirmed if the file is open for reading and writing. Not measured otherwise.
- **Failed attempt.** The read waited without a limit. Linux 7.3, unlike 6.12, drops the last page before it raises the size, so each probe
  waited for that read until the lease expired.
