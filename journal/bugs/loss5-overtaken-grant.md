# LOSS5: an overtaken open kept a released lease

- **Found by** a model tester. A mount kept an old size and old pages for good, and its locked write at `SEEK_END` destroyed another node's line.
- **Cause.** The leader has one grant for each holder and file. A second open got grant n+1, and its close released that. The delayed reply
  to the first open then brought grant n, which the client accepted because it remembered notices but not releases.
- **Fix.** `IsGrantCurrent` also refuses a grant if that one or a later one has been released, for all three kinds of lease. A lease
  request that ends after the file's last close no longer releases its grant, which could be the only one of a later open.
- **Tests.** `LeaseTest.ReleaseOfLaterGrantVoidsOvertakenGrant`; `test_open_that_is_overtaken_by_close_follows_later_writes` in `test_mount_data_races.py`.
- **Cost.** The client remembers its releases for 10 to 20 s. Not measured.
