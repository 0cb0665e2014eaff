# WRONG66: `RENAME_EXCHANGE` of two moved directories left the second's `..` wrong

Found by a model tester.

**How it showed.** Another node had moved both directories. After the exchange, `..` of the second stayed its first parent.

**Cause** (read, not traced). The destination gets an alias node id ([WRONG15](wrong15-old-mode-or-parent.md)), so the exchange moved only the alias. A relocation that had
started before the exchange then looked up the earlier path, and cleared the record of the pending move.

**Fix.** That of [WRONG65](wrong65-rename-moves-alias-of-directory.md), for both directories of an exchange. It counts as a later move, so an earlier relocation clears nothing.

**Tests.** `test_parents_follow_exchange_of_two_moved_directories`, and the tester's `test_exchange_of_moved_directories_keeps_old_parent.py`.

**Cost.** One relocation after such an exchange.
