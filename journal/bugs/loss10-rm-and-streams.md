# LOSS10: rm -r emptied a moved directory, and get replaced standard output

Found by a model tester.

**How it showed.** A directory that was moved out of the tree during `rm -r` was emptied at its new path. `get F
/dev/stdout >> job.out` replaced `job.out`. `put /dev/stdin` started again at offset 0, and `ls` exited with 0 on a full
output.

**Cause.** Directories were listed and emptied by inode number, with no check of their position. `/dev/stdout` and
`/dev/stdin` were resolved or opened again. Nothing flushed standard output.

**Fix.** Each removal names the top path, and the leader checks in the same transaction that the entry is still below
it. `purge` had the same mistake for the top directory itself. A path that names a descriptor of the process uses that
descriptor. Every command checks standard output before it exits.

**Test.** `clients/rm_deletes_moved_directory` and `commands_mishandle_standard_streams` in tests/finds;
`test_removal_stops_when_the_top_directory_is_moved`.

**Cost.** Each removal of `rm -r` resolves the top path and loads the entry's ancestors; not measured. The walk is
bounded at 4,096 levels, so deeper entries are checked against the nearest ancestor whose depth is a multiple of that.

**Failed attempts.** None.

**Follow-up.** A model tester found that `get` then failed on an inherited nonblocking pipe. It now waits
(`permissions/get_to_nonblocking_stdout_fails`).
