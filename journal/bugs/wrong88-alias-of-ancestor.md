# WRONG88: a rename below a moved directory kept giving `ESTALE`

- **Found by** a model tester, in the unreleased fix of [WRONG71](wrong71-racing-directory-moves.md). Another node had moved the directory to the name of a removed file, or had moved it twice.
- **Cause.** The kernel looks a name up twice if its cached entry differs. The mount took the second lookup, or one after the second move, for a repeated rename, and gave an alias node id, in which lookups fail.
- **Fix.** The mount reads the rename's paths, and gives such an alias only to a last component. After a lookup in an alias, the repeated walk gets none for that directory.
- **Tests.** The tester's `mount/rename_below_directory_that_replaced_file` and `mount/rename_below_twice_moved_directory`.
- **Cost.** Such a lookup reads the caller's memory. A source whose name is also that of an ancestor gets no alias.
