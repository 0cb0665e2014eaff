# WRONG53: renames of directories gave ESTALE beside stat

Found by a model tester.

**How it showed.** Three nodes moved directories between queues while a monitor called `stat` on them. 812 of 7,063 renames failed.

**Cause.** A rename cannot move the kernel's entry of its own source, so its repetition must wait for the agent ([WRONG15](wrong15-old-mode-or-parent.md)). The mount
lost the record that such a move was pending:

- A failed lookup of the old name erased the old parent, although an entry that is in use stays there.
- A relocation to an earlier path cleared the record of a later move.

**Fix.** The last parent outlives the name, and a relocation clears the record only if no move was found after its start.

**Test.** `test_moved_directory_can_be_moved_after_stat_of_its_old_name`.

**Still open.** On an overloaded machine `test_pipeline_of_directories_gives_estale.py` still fails for about 4 of 1,000 renames.
