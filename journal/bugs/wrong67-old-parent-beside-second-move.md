# WRONG67: `..` preceded a completed move if a second move overlapped the `stat`

Found by a model tester.

**How it showed.** One node moved a directory about every 10 ms. On another, 101 of 807 calls of `stat("..")` gave a parent from before a move that had already returned.

**Cause.** A relocation gave up if the directory had left its parent before the listing, or its path before the agent's lookup.

**Fix.** It then starts again, up to 32 times within its timeout of 1 s. After that `..` can still be old ([WRONG15](wrong15-old-mode-or-parent.md)).

**Test.** The tester's `test_parent_is_old_beside_second_move.py`, which now counts 0 of 1,555 calls. It depends on a race, and there is no deterministic test.

**Cost.** Such a `stat` waits for the further attempts.
