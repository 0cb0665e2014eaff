# HANG34: an exec with AIO writes in flight blocked the mount

- **Found by** a model tester.
- **Cause,** by the code. The mount's read of /proc/PID/syscall waits for an exec, which waits for the process's AIO requests.
- **Fix.** AIO is [synchronous](asynchronous-read-deadlock.md), so no request outlasts `io_submit`.
- **Test.** None of its own. The tester's script was not rerun.
