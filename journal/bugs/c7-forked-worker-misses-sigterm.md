# C7: a script hung in `Pool.terminate()`

- **Found by** CI: `test_link_beside_unlink_gives_enoent.py` timed out while it joined a worker.
- **Cause.** Forked workers inherited the cluster's SIGTERM handler. Python runs a handler only between bytecodes, so a worker that received the signal just before
  `sem_wait` blocked on the queue's lock, which `terminate()` holds for ever. Python also discards a signal that arrives before `os.fork()` has returned in the child.
- **Not the mount.** The traceback shows that all three workers had returned their results, and they had no open file. Without any cluster, a loop of pools hung
  in 3 of 3 runs, after 9, 67 and 79 pools, each time in that `sem_wait`. With the default action it did not hang in 2,533 pools.
- **Fix.** The harness blocks SIGTERM during every fork, and gives the child the default action. The loop then did not hang in 3,082 pools.
- **Test.** `test_sigterm_unwinds_the_parent_and_kills_a_forked_child`.
- **Cost.** None. Tests only.
