# WRONG18: `ENOSPC` with free space

- **Found by** a model tester. It showed while a server restarted beside a full disk, and after the truncation of a file of tiny records.
- **Cause.** Placement counted only disks that are up. A full replacement refused overwrites like a full member. A truncated object's old page counted
  four times as used until a checkpoint that a full disk never started.
- **Fix.** Placement gives a retryable error if disks that are down have the space, and so does a full replacement. A page that has shrunk to under
  half releases its stored base at once.
- **Tests.** `PlacementTest.WaitsWhileTheDisksWithSpaceAreDown`; `StoreDamageTest.TruncationFreesTheSpaceOfTheIndexPage`; the tester's
  `test_server_restart_gives_enospc.py`.
- **Cost.** If a server stays dead and only it had space, writes wait until their deadline instead of failing.
- **Remaining.** The two cases in docs/moves.md (K17): an overwrite on one full disk, and a segment with 128 KiB of moves. Both need a way to move
  written data, which was not attempted.
  `MoveTest.KnownIssueOverwriteOnFullServersGetsNoSpace` shows the first with small overwrites, and is expected to fail. Sequential overwrites of 4 MiB succeeded.
