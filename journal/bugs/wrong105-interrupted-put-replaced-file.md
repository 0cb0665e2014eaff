# WRONG105: an interrupted `put` failed although it had replaced the file

- **Found by** a model reviewer. A paused mount delayed the reply to the final rename, and SIGTERM meanwhile gave exit status 1 and the new contents.
- **Cause.** The signal abandoned a rename that the leader had executed. After a complete `put` or `get`, it also killed the process while that closed its session.
- **Fix.** If the temporary file is gone and the destination has its inode, the copy counts as complete. The signal handlers stay until the exit.
- **Test.** `test_exit_status_of_an_interrupted_put_tells_whether_it_replaced_the_file`. The second cause has no test.
- **Cost.** One more request after such a failure.
- **Still open.** If no leader answers for 5 s after the signal, `put` exits with 1 and an unknown outcome. It may have replaced the file or left a `.part` file, although the manual promises the old file
  (`test_put_that_is_interrupted_without_a_leader_leaves_the_old_file`, expected to fail). Only a leader knows the outcome, so a fix would have to ignore the signal until one answers. That was not tried.
