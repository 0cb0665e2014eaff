# WRONG97: `link` or `mkdir` through a moved directory gave `ESTALE`

- **Found by** a model tester, in the unreleased fix of [WRONG85](wrong85-moved-directory-beside-rename.md). After another node's `mv staging/model model`, each `ln model/build/main bin/model` failed.
- **Cause.** A moved directory got an alias if it had the created name, also as an ancestor of a link's source or in a symlink's target. A lookup in an alias makes the kernel repeat its walk, which got another alias.
- **Fix.** After a refused alias, the repeated walk of a creation gets none. The kernel does not repeat a creation's last lookup, so the created name is looked up in the alias.
  A directory that is found or made there gets an alias too.
- **Tests.** `test_creation_passes_moved_directory_of_the_same_name` and the tester's script failed before.
- **Cost.** Such a call walks its path twice.
- **Beside another rename,** the repeated walk could not move the directory's entry, and 22 of 30 calls still failed, as a second model tester showed (`test_refused_alias_uses_up_retry.py`).
  The fix for WRONG85's repeated names had extended that to `mkdir lib/model/lib/model`. The refusal now waits until the agent has moved the entry.
