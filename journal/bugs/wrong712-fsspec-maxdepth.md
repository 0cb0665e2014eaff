# WRONG712: fsspec's `get` and `copy` with `maxdepth` failed or copied nothing

- **Found by** a model tester. With a slash after the destination, `get` raised FileNotFoundError, and `copy` without `auto_mkdir` returned normally with no file copied.
- **Cause.** `plan_transfer` dropped every directory if `maxdepth` was set, so nothing created the parents.
- **Fix.** It keeps the directories above the limit.
- **Test.** `test_fsspec_get_with_maxdepth_fails.py`, on fsspec 2022.11 only.
- **Cost.** One more listing of the source. Empty directories above the limit are copied too.
