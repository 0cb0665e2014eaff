# `test_umount_stores_buffered_data_of_killed_process` failed once

- **Found by** a model developer, on an overloaded machine: the mount had ended although the storage servers were paused. 156 further runs passed.
- **Probable cause.** Not traced. SIGSTOP stops a process only once one of its threads has run, so the others could still store the write.
- **Fix.** `pause_processes` waits for the stop.
