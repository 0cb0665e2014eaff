# WRONG71: racing moves of a directory gave `ESTALE` in place of `ENOENT`

- **Found by** a model tester. Nodes moved one directory back and forth between two parents, and 8 of about 1,900 renames failed in that way.
- **Cause.** A rename cannot move the kernel's entry of its own source, and the kernel repeats it only once ([WRONG15](wrong15-old-mode-or-parent.md)). The directory had moved again before that repetition. A trace showed a second cause: the leader refused the repetition because the directory had left the destination.
- **Fix.** In the repetition the source gets an alias node id too. Each such alias is new, so the kernel has no entry to move. A destination that is an alias need not be there any more, and a `getattr` of an alias waits for no relocation.
- **Tests.** `test_racing_moves_of_directory_give_no_estale`, and the tester's `test_racing_directory_moves_give_estale.py`. Both depend on a race.
- **Cost.** One relocation after such a rename. A rename whose source moves just after its lookup still takes 1 s.
