# WRONG39: get of a readable file gave EACCES

Found by a model tester.

**How it showed.** Another user's `get` of a 9 MiB file failed once the directory of its newest link had been removed.

**Cause.** The request for its data ranges names the inode, and came from another of the command's clients than the one
that had the file open.

**Fix.** It comes from the file's own client. A failure to open further handles only reduces the parallelism.

**Test.** `permissions/get_of_large_hard_link_gives_eacces` in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.
