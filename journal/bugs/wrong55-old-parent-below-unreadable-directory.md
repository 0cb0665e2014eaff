# WRONG55: `..` stayed the old parent below an unreadable directory

- **Found by** a model tester. On a user's own mount with `/home` of mode 0711, a write to `../result` replaced a file in the former parent of a moved working directory.
- **Cause.** To find the new path, the mount listed each ancestor, which needs read permission.
- **Fix.** If that is refused, it looks up `..`, and tries the recorded name in that parent. If the name is unknown and the parent unreadable, the agent looks up a placeholder
  name that only this mount resolves. That moves the kernel's entry to the right parent, and reveals no name.
- **Tests** in `test_own_mount.py`: `test_parent_follows_move_below_unreadable_directory`, `test_parent_follows_move_into_unreadable_directory` and
  `test_working_directory_has_a_path_after_move_into_unreadable_directory`.
- **Cost.** One more request for each unreadable ancestor. `getcwd` shows the placeholder, in place of the old path, until the real name is looked up.
