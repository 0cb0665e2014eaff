# WRONG57: `SEEK_END` gave 2^62 after a lazy unmount

- **Found by** a model tester, in the unreleased fix of WRONG44. An appender had opened the file in a lazily unmounted mount and then left its directory.
- **Cause.** No path led to the mount, so the probe failed and the mount set the unbounded size. That also made the kernel discard the reply for which `lseek` was waiting.
- **Fix.** If its lookup fails, the agent probes through a descriptor of the file in /proc, that of the seeking thread, of a page reader or of an opener.
  If the size is still unapplied, `SEEK_END` fails with `EIO`. This also fixes most of what remained of WRONG27.
- **Tests.** `test_seek_end_gives_real_size_if_no_path_leads_to_the_mount` and `test_file_grows_if_opened_in_unmounted_working_directory` in `test_mount_point.py`.
- **Cost.** In such a mount, each probe searches the descriptors of up to 16 threads. Not measured. The `EIO` remains if the agent may not read the caller's descriptors.
- **Follow-up.** A model tester got that `EIO` for 6 of 1,817 seeks by new processes on an inherited descriptor. The seek had waited for a probe that began with the thread id of
  the previous, exited caller. A seek now makes up to three attempts (`test_seek_end_succeeds_in_new_process_if_no_path_leads_to_the_mount`).
