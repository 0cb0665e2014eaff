# OTHER8: cp over a program that runs on another node succeeds

**Found by** a model tester. The program crashed; on one node, `cp` gives `ETXTBSY`.

**Cause.** The leader uses `is_for_execution` only for the permission check.

**Open; no fix was tried.** The leader would have to store the flag with each handle, and refuse writers and truncations. A mount shares read handles and keeps them for up to 5 minutes
after the last close, so it would also need a separate handle for each execution, whose close completes before the parent's `wait` returns. Otherwise a rebuild of a finished program would get a false `ETXTBSY`.

**Test.** `test_running_program_cannot_be_written_on_other_mount` in `tests/integration/test_mount_namespace.py` is expected to fail.
