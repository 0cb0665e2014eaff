# WRONG53: renames of directories gave ESTALE beside stat

Found by a model tester.

**How it showed.** Three nodes moved directories between queues while a monitor called `stat` on them. 812 of 7,063 renames failed.

**Cause.** A rename cannot move the kernel's entry of its own source, so its repetition must wait for the agent ([WRONG15](wrong15-old-mode-or-parent.md)). The mount
lost the record that such a move was pending:

- A failed lookup of the old name erased the old parent, although an entry that is in use stays there.
- A relocation to an earlier path cleared the record of a later move.

A trace then showed a third cause of the remaining 4 failures in 1,000 renames. A `stat` of an old name waits for the agent under its directory's shared lock. A rename that
needs this lock holds that of its other directory, which blocks the agent until the `stat` times out after 1 s. Other renames took that for a relocation that cannot succeed.

**Fix.** The last parent outlives the name, and a relocation clears the record only if no move was found after its start. A relocation that times out beside
such a `stat` is repeated, for up to 20 s.

**Tests.** `test_moved_directory_can_be_moved_after_stat_of_its_old_name`. The third cause shows only in `test_pipeline_of_directories_gives_estale.py`: on an
overloaded machine 5 of 8 runs failed without its fix, and 0 of 12 with it.

**Cost.** None. The stalls of 1 s remain, and such a rename has taken 6 s.
