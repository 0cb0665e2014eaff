# HANG35: an exit with a dirty mapping blocked the mount (open)

- **Found by** a model tester.
- **Cause,** by the code. A read of /proc/PID/status references the memory map. If the process exits meanwhile, the mount's thread unmaps it, and waits for a write-back that it must answer itself.
- **Change.** The mount reads `wchan`, which takes no reference, and reads `status` for a thread's state only if the thread sleeps.
- **Test.** `test_exit_with_dirty_mapping_does_not_block_mount` in `test_mount_data_races.py`, a race of 8 s. It did not fail without the change in four runs, and the tester's script was not rerun, so the cause is unconfirmed.
- **Still open.** A process that wakes and exits between the two reads, one that the mount may not trace, and a caller that exits before the mount reads its groups for a background request.
