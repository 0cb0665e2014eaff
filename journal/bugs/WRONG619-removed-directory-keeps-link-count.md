# WRONG619: a removed directory keeps its link count

**Found by** a model tester. `fstat` of a directory that another node had removed showed two links.

**Cause.** A getattr of a directory counts as a permission check, so each later `fstat` seemed to follow the thread's last lookup, and got its attributes.

**Fix.** `FindDeletedAttributes` gives a directory a link count and a size of 0.

**Test.** `mount/removed_directory_keeps_link_count`. The fix costs nothing.
