# HANG65: without `/proc/PID/schedstat`, an open waited for a busy process

- **Found by** a model reviewer, in the unreleased fix of [LOSS60](loss60-late-reply-lowers-size.md). A process changed a file's mode and then computed. An open of that file waited until that process slept.
- **Cause.** After 1.5 s, a reply counted as applied only if its runnable thread's CPU time had grown. Without `CONFIG_SCHED_INFO` that time is always zero.
- **Fix.** With a CPU time of zero, the wait ends after 1.5 s.
- **Test.** `test_open_follows_chmod_of_busy_process_without_scheduler_statistics`.
- **Cost.** On such a kernel that open still takes 1.5 s, and LOSS60 remains for a thread that gets no CPU time for that long.
- **Option not built.** `/proc/PID/stat` also has the time, but its read waits for an `exec`, which may wait for the mount.
