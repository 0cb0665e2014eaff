# WRONG87: an overwrite got `ENOSPC` although another group could leave its disk

- **Found by** a model tester, who checked the fix of [WRONG18](wrong18-false-enospc.md). If a disk filled again 2 to 60 s after a group had left it,
  the overwrite failed at once.
- **Cause.** `RequestGroupMove` continued the earlier series of refusals, whose 2 s for the start of a move had passed. Both members shared that timeout.
- **Fix.** Each member has its own timeout, which restarts if a group has left its disk since the last refusal. A successful write does not restart it,
  because small writes could then keep a large one waiting for ever.
- **Tests.** `RepeatedMoveTest.OverwriteWaitsForAnotherMoveIfTheDiskFillsAgain`, and `operator/test_overwrite_gets_enospc_between_evictions.py`.
- **Cost.** A true `ENOSPC` takes 2 s again after each move, and can take 2 s for each of the two members.
