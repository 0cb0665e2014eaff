# WRONG18: `ENOSPC` with free space

- **Found by** a model tester. It showed while a server restarted beside a full disk, and after the truncation of a file of tiny records.
- **Cause.** Placement counted only disks that are up. A full replacement refused overwrites like a full member. A truncated object's old page counted
  four times as used until a checkpoint that a full disk never started.
- **Fix.** Placement gives a retryable error if disks that are down have the space, and so does a full replacement. A page that has shrunk to under
  half releases its stored base at once.
- **Tests.** `PlacementTest.WaitsWhileTheDisksWithSpaceAreDown`; `StoreDamageTest.TruncationFreesTheSpaceOfTheIndexPage`; the tester's
  `test_server_restart_gives_enospc.py`.
- **Cost.** If a server stays dead and only it had space, writes wait until their deadline instead of failing.
- **Overwrites on one full disk.** An overwrite cannot move to another group. The primary now reports the full member, the controller moves the whole group to an allowed
  disk with space, and the write waits. If no move starts, `ENOSPC` comes after 2 s. Test: `MoveTest.OverwritesMoveTheirGroupOffAFullDisk`.
  A move that no longer fits on any disk is cancelled, so the wait ends: `MembershipControllerTest.MoveOffAFullDiskIsCancelledIfNoDiskHasSpace`.
- **A group that cannot move.** The controller now moves other groups off that disk, one at a time, and the overwrite waits while one is leaving.
  Test: `MoveTest.OverwritesOfAnImmovableGroupMoveAnotherOffTheFullDisk`. It costs those copies.
- **Remaining.** A disk none of whose groups fits on an allowed disk, and a segment with 128 KiB of moves. A group keeps its list when a file's `servers` are widened, because other files
  share it, and moving it would break their constraint. `MoveTest.KnownIssueOverwriteOnFullServersGetsNoSpace` shows that, and is expected to fail.
- **Failed attempt, undone.** The controller moved such a group to any disk with space. The overwrites then succeeded, but eight files that shared the group had copies outside their `servers` a minute later.
  The leader has no index from a group to its files, so it cannot limit that move to groups whose files were all widened.
- **Failed attempt, undone.** In [copy-written-units.patch](../../experiments/copy-written-units.patch), the leader seals the object, copies the refused unit to a new group, and leaves it out of the move's kept ranges.

  | Version | Result |
  | --- | --- |
  | The copy alone | All 8,192 overwrites succeed, but a client with the old layout reads old bytes at 3,726 of them, because a sealed object serves its stored data |
  | Sealed objects also refuse those reads | No old bytes, but after any move a reader needs a leader: `StaleClientReadsOldDataWithoutMetadataServers` fails |

  We expected a retried write to take effect again in the new group. It did not in the one test that we wrote.
- **What a fix needs.** Only an object whose unit was copied may refuse those reads, which takes a stored and replicated mark. By the code, the copy must also keep holes, and its group must be in the layout beforehand, or a truncation misses an abandoned copy.
  Widening a group's list to the intersection of its files' lists would help only if all of them were widened. Until then the error agrees with the manual, by which `layout set` applies to future segments.
