# WRONG54: `open` with `O_CREAT` gave `ELOOP` beside another node's `symlink`

- **Found by** a model tester, in a loop of such opens whose symlinks led out of the mount.
- **Cause.** If a create finds a symlink, the mount replies `ESTALE`, and the kernel repeats the walk once. The mount did not do so in a walk that it took for that repetition.
  A repetition that left the mount sent no further request, so the thread's next call counted as one too.
- **Fix.** The mount records the name of the repeated create, until a lookup finds it. Only a second create of that name gets the server's error.
- **Test.** `test_open_succeeds_beside_creation_of_another_type`, with a symlink to `/dev/null`. It needs the race to occur in one of 200 attempts.
- **Cost.** None.
- **Limit.** The kernel repeats a call only once, so an open that loses two such races fails.
