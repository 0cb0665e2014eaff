# LOSS90: `get -r` again replaced a file with a symlink to it

- **Found by** a model tester, as a regression of [WRONG119](wrong119-get-refuses-symlink.md), with a relative symlink that leaves the mount.
- **Cause.** That fix resolved the source inside fairfs, where `..` stops at the root.
- **Fix.** `get` also resolves the new symlink locally, unless its target is inside the copied tree. A target with `..` can therefore still be refused, as in WRONG119.
- **Test.** The tester's `mount/get_of_symlink_destroys_its_target`.
- **Cost.** One more metadata request if a symlink replaces a file.
- **Another depth,** found by a model tester: the file became a dangling symlink. `get` does not know the mount point, so it also refuses a target that leaves the root
  and continues with the end of the destination's path (`mount/get_of_relative_symlink_at_other_depth`).

## The cause, removed

A tester then reached the file through a second symlink (`home -> export/users`), which the comparison of path text could not see.
Each fix had guessed where one more kind of symlink leads. But a symlink has one meaning for the client and another for each mount point, and those can be on other hosts.

- **Fix.** The rule is reversed: a symlink replaces a regular file only if it is known to lead elsewhere (`cli/symlink_check.cc`, and the same rule in fsspec's `mv`).
  Known targets are compared by device and inode. A target that leaves the root through `..`, or a local path that is missing on this host, is refused with a clear error.
- **The same kind** was in `mv`, `put -r` and fsspec's `mv` on a host without the mount.
- **Rejected.** Resolving the symlink through each local mount misses the mounts of other hosts. Never replacing a file with a symlink breaks a repeated copy of a tree that has changed.
- **Cost.** Such a symlink is refused even where it is harmless, until the user removes the file.
- **Test.** `tests/integration/test_destructive_paths.py`.
- **Bind mounts,** found by the next tester: `..` can leave a mount of a subdirectory without passing the root. So a missing target with a `..` is unknown too.
