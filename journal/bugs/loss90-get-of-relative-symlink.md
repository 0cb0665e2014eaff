# LOSS90: `get -r` again replaced a file with a symlink to it

- **Found by** a model tester, as a regression of [WRONG119](wrong119-get-refuses-symlink.md), with a relative symlink that leaves the mount.
- **Cause.** That fix resolved the source inside fairfs, where `..` stops at the root.
- **Fix.** `get` also resolves the new symlink locally, unless its target is inside the copied tree. A target with `..` can therefore still be refused, as in WRONG119.
- **Test.** The tester's `mount/get_of_symlink_destroys_its_target`.
- **Cost.** One more metadata request if a symlink replaces a file.
- **Another depth,** found by a model tester: the file became a dangling symlink. `get` does not know the mount point, so it also refuses a target that leaves the root
  and continues with the end of the destination's path (`mount/get_of_relative_symlink_at_other_depth`).
