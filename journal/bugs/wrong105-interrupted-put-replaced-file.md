# WRONG105: an interrupted `put` failed although it had replaced the file

- **Found by** a model reviewer. A paused mount delayed the reply to the final rename, and SIGTERM meanwhile gave exit status 1 and the new contents.
- **Cause.** The signal abandoned a rename that the leader had executed. After a complete `put` or `get`, it also killed the process while that closed its session.
- **Fix.** If the temporary file is gone and the destination has its inode, the copy counts as complete. The signal handlers stay until the exit.
- **Test.** `test_exit_status_of_an_interrupted_put_tells_whether_it_replaced_the_file`. The second cause has no test.
- **Cost.** One more request after such a failure.
- **Without a leader,** `put` exited with 1 after 5 s although the rename may have taken effect. Only a leader knows that, so `put` now says so and waits for one, if it has sent the rename.
  A further signal then kills it, which gives no exit status of 1. A failure that may leave a `.part` file names it (`test_put_that_is_interrupted_without_a_leader_waits_for_the_outcome`).
