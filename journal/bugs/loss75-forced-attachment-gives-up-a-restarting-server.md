# LOSS75: `metadata attach --force` gave up a server that was restarting

- **Found by** a model tester. One server was dead, and another restarted for 3 s as the command's 30 s ended. Half of the files then gave `EIO`.
- **Cause.** The command attached whatever was up at its last poll. `metadata accept-loss` ends with the same code.
- **Fix.** It never gives up a disk that it has seen up. It waits up to 30 s more for such a disk, and then fails without attaching.
- **Tests.** `test_forced_attachment_waits_for_a_server_that_has_been_up` in tests/integration/test_restore.py, and `test_forced_attach_gives_up_restarting_server.py`.
- **Cost.** If a disk dies during the command, the operator must run it again.
