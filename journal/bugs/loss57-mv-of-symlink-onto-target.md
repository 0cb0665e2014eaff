# LOSS57: `mv` of a symlink onto its target deleted the target

- **Found by** a model tester, as a lead that a model developer reproduced. `fairfs mv` and fsspec's `mv` reported success and left a symlink to itself. So did a merge of a directory of symlinks into that of their targets.
- **Cause.** Both called `rename`, which permits that. GNU `mv` refuses it.
- **Fix.** Both refuse a source that is a symlink and resolves to the inode at the destination. The check is not atomic with the rename. The libraries' `rename` is unchanged.
- **Test.** `test_mv_of_symlink_onto_its_target_is_refused`.
- **Cost.** One to three more metadata requests for each move.
