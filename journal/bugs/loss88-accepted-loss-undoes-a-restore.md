# LOSS88: `metadata accept-loss` continued from a directory that had missed a restore

- **Found by** a model tester. The command exited with 0, and every file since the restore was gone.
- **Cause.** A restore starts a new log at index 1, and the servers compared the indexes of different logs.
- **Fix.** They compare only indexes of one log. If the command sees several logs, it takes the one that no storage server shows to be superseded, or refuses. It sends its request only while a server with that log is up, and to none with another.
- **Test.** The tester's `operator/accept_loss_prefers_metadata_from_before_restore`, also with `--reboot`.
- **Cost.** Without storage servers, the operator must stop the old server first.
- **Three regressions of that fix,** found by a model tester. The old server did not wait for a restarting current one, a late old server raced with the others, and one superseded server
  excluded its whole log. The command now always keeps to the log of the servers that are not superseded, and a superseded server waits for any of another log. Their scripts are `manual`.
