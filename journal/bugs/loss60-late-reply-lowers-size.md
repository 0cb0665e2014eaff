# LOSS60: a late reply to `link` or `chmod` discarded synced stores

- **Found by** a model tester. A process with nice value 19 on a busy CPU linked to a growing file or set its mode. Another process's stores were lost in 5 of 104 and 13 of 101 rounds, although `msync` succeeded.
- **Cause.** The kernel applies the size in these replies whenever the caller next runs, and discards the pages past it. The mount did not track the reply to a `link`, or any reply from before a file's first open.
- **Fix.** The mount tracks the replies to `link`, `mknod`, `create` and `setattr` for each file, open or not. An open or a change of the size waits until their threads have run, now also beyond 1.5 s.
- **Test.** The tester's `test_late_reply_discards_stores.py`, a race of 40 s. No deterministic test of the starved thread was written.
- **Cost.** Reads of /proc for each such file, and a starved caller delays opens of that file and other nodes' writes to it. Not measured.
- **The rest of the fix.** The mount now [waits for the inode's lock](../inode-lock-wait.md) without a time limit. Before, after 1.5 s, a thread that was preempted while it applied its reply counted as finished. No run has shown that: eight lost nothing, and three ended in a deadlock of the first probe with the root's lock, which has since been fixed.
- **Outside the mount's PID namespace.** All such threads have the id 0, so any other thread's request ended the wait at once, and it no longer does. The timeout of 1.5 s now applies only if a holder of the lock
  may be waiting for the mount, which an open is not.
  A first version forgot the reply at that timeout, so the next open did not wait, and the script with `--outside-namespace --chmod` still lost 1 of 34 rounds. The reply now stays recorded
  until the lock is free. The script lost 1 of 44 rounds before these changes, and none of 499 afterwards. `ReplyTrackerTest` has all three cases.
- **Still open** for such a thread while the file is open on the node or has a waiting `getattr` (`--keep-open`, which has not shown it in 410 rounds). [The other ideas](../open-wrong-answers.md#ideas-that-were-not-built) were rejected.
