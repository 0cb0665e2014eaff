# OTHER5: six small errors of the commands

Found by a model tester.

**How it showed.** `put` and `get` left `.part` files after SIGHUP or under timeout(1). `put -r` dropped a directory's
set-group-id bit. `purge --unused-for` removed one of five matching links. `layout set ""` changed the root. `fsck`
reported a problem while a group moved. `remount` ran the old program after a symlink had changed.

**Cause.** Only the first SIGINT or SIGTERM was handled. `mkdir` drops the bit. The first removal renewed the change
time. The empty path names its base. `fsck` kept the epoch from its start.

**Fix.** Every termination signal cancels the copy, however often it comes, and reads of a pipe notice that. The mode is
set afterwards. `purge --unused-for` keeps the change time of a file with further names. An empty path is refused.
`fsck` lists a group again in its new epoch.

**Test.** The scripts of OTHER5 in tests/finds; `test_one_signal_ends_a_put_that_waits_for_its_input`.

**Cost.** None expected; not measured.

**Failed attempts.** None.
