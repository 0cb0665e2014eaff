# WRONG70: `../..` stayed old after a move into a directory that another node had renamed

- **Found by** a model tester. Node b called `stat` on `old`, node a renamed it to `new`, and the same thread on b moved `job` to `new/job`. A later write to `../../result` replaced an unrelated file.
- **Cause.** The mount took the lookups of `old` and `new` for the source and the destination of one rename, and gave `new` an alias node id. The kernel attached `job` to that alias, which no relocation moves.
- **Fix.** A permission check between two lookups shows that they are no such pair. If the kernel has served that check from its cache, the alias is still given, but a lookup in it fails with `ESTALE`, and the kernel repeats the call without one.
- **Tests.** `test_grandparent_follows_move_into_renamed_directory`, and the tester's `test_rename_into_renamed_directory_uses_alias.py`.
- **Cost.** In the second case the call has spent the kernel's only repetition.
