# WRONG53: renames of directories give ESTALE beside stat

Found by a model tester.

**How it showed.** Three nodes moved directories between queues while a monitor called `stat` on them. 812 of 7,063 renames failed.

**Cause** (read, not traced). Not established. An overlapping `Relocate` may clear `is_move_pending` although its lookup moved nothing.

**Fix.** None has been tried.

**Test.** `test_pipeline_of_directories_gives_estale.py`, which is expected to fail.
