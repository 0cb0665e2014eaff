# SEC3: an owned inode opened the private tree above it

Found by a model tester.

**How it showed.** A user who owned a directory inside a 0700 tree opened `../new_results` from its inode number.
`TestLock` reported the locks of any inode.

**Cause.** Only the base of a path was checked, and an owner passes that check. `TestLock` had no check.

**Fix.** The first `..` from a base other than the root needs search permission on every directory above. `TestLock`
needs a reachable inode.

**Test.** `permissions/owned_inode_bypasses_private_directory` in tests/finds;
`OwnedDirectoryDoesNotOpenThePrivateTreeAboveIt`.

**Cost.** None expected; not measured.

**Failed attempts.** None.
