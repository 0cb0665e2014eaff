# Regression: an AIO overwrite failed with `EAGAIN` with only one client

- **Found by** a model tester, in the unreleased fix of LOSS6.
- **Cause.** For 1.5 s after a size was replaced, each AIO write at that offset counted as a possible append, and was refused because of the mount's own data.
- **Fix.** A size no longer counts once the mount has written over it, because an append excludes other writes from when it takes its offset.
- **Test.** `test_asynchronous_overwrite_of_former_end_succeeds` in `test_mount_data_races.py`.
