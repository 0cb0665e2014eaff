# LOSS330, WRONG331, OTHER332 and OTHER333: chunks that cannot be repaired

Model testers and the simulator found these. All but the last need more bad blocks in one stripe than the code has parity. No fix has been tried.

| Id | What happened | Cause |
| --- | --- | --- |
| LOSS330 | Three drains, or three wipes in turn, made 24 MiB of a file unreadable where 3 were | `ChunkRebuilder` abandons a chunk at its first undecodable piece. `MemberRepairer` still reports the member complete, and `MemberReplacer` releases the disk with the intact rest. A rebuilt chunk needs to record its lost blocks |
| WRONG331 | An unreadable small file looks healthy after drains | `MemberAudit` knows a base only from its surviving chunks |
| WRONG331 | A restart forgets a known loss | `MemberRepairer` keeps its damaged bases in memory |
| WRONG331 | `fsck` exited with 0 on an unreadable file in 2 of 10 runs | Probably `ChunkChecker`, which counts a chunk as repaired without verifying it |
| OTHER332 | An overwritten bad block, or bad blocks at different offsets, lose their MiB | Reads and rebuilds accept or reject whole pieces, and `UnitRead` reads the base under overwritten bytes |
| OTHER333 | With 2+1, a disk returned with an old image and another failed 4 s later, which lost data while `status` was healthy | The first audit after a start is not reported. The random migration runs now wait 32 s for it, also for codes with two parities, which should not need that |
