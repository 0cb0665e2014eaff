# OTHER41: `remount` ended a mount that had a low `ulimit -f`

- **Found by** a model tester. Calls then gave `ENOTCONN`.
- **Cause.** `RLIMIT_FSIZE` also applies to the memory file for the saved state, so its write raised `SIGXFSZ`.
- **Fix.** The mount compares the state's size with the limit first. The `remount` fails with both numbers, and the old program continues.
- **Test.** `test_mount_continues_if_its_state_exceeds_file_size_limit`.
- **Cost.** None.
