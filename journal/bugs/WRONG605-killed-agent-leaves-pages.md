# WRONG605: a killed agent leaves stale pages

**Found by** a model tester. After `SIGKILL` of `fairfs mount-agent`, a mapping and `sendfile` returned old data.

**Cause.** The mount ended and closed its session, and left the drop of its pages to the agent's shutdown, which never ran.

**Fix.** The mount starts another agent for the shutdown, and waits for it before it closes the session. The daemon cannot make those calls itself, because they can block unkillably.

**Test.** `mount/killed_agent_leaves_stale_pages`. The fix costs nothing.

**`fairfs umount --force`** aborted the connection first. It now announces that by a `getxattr` that needs no server, and the mount ends and drops its pages before it replies.
A paused mount delays the command by 2.6 s. The test is `mount/aborted_mount_leaves_stale_pages --force`.

**Open.** The pages stay if both processes are killed at once, since no process is left to drop them, or after the system's `umount -f`, which aborts the connection without a request.
