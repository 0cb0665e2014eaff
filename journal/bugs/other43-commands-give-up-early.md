# OTHER43: `fsck`, `df` and `metadata backup` gave up early without a leader

- **Found by** a model tester, for `fsck`. It and `df` exited with 1 after 6 s, and `metadata backup` after 10 s, although docs/commands.md gives 15 s.
- **Cause.** The first two used the default timeout of `AdminClient`, and the backup made 50 attempts.
- **Fix.** Each waits at least 15 s. `status` keeps its 6 s, because the absence of a leader is one of its results.
- **Test.** `test_commands_wait_15_s_for_a_leader` in tests/integration/test_maintenance.py.
- **Cost.** They report a stopped cluster later.
- **Paused servers.** A model tester saw the backup wait for over 100 s, because it counted attempts and each timed out. It now has a deadline (`test_backup_gives_up_on_a_paused_leader`).
