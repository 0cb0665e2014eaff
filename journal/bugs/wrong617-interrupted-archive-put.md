# WRONG617: an interrupted `put --archive` exited with 1 after it had replaced the file

- **Found by** a model tester. SIGTERM arrived while the reply to the rename waited for a paused mount's lease.
- **Cause.** Only plain `put` resolved the outcome of an abandoned rename.
- **Fix.** Both use `CopySession::RemoveTemporary`, also for hard links and the top directory.
- **Test.** `test_interrupted_archive_put_replaces_file.py`.
- **Cost.** An interrupted `put --archive` now also waits for a leader, or for a second signal.
