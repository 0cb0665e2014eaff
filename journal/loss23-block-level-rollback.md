# LOSS23: a block-level rollback of a metadata host goes unnoticed

**Found by** a model reviewer. The manual lists it as a limit.

**Cause.** Host 2 is off, hosts 0 and 1 commit a change, host 0 dies, and host 1 is rolled back below its file system. Hosts 1 and
2 then hold exactly the bytes that they would hold after a power loss before that change, with host 0 dead.

**Fix.** Those hosts cannot tell the two cases apart, so the disks are further witnesses. While a metadata server is down, heartbeat replies carry the
log's position, and each disk stores it once a second. After a full stop, two of three members start only once half of the storage servers, or three, have
reported their disks, and only if a member has every entry that a disk knows of. Otherwise they wait for the third host or `metadata accept-loss`.
Waiting for all three hosts was rejected, because a power loss with a dead host must need no operator.

**Test.** `test_disks_reveal_the_rollback_of_a_whole_host`, `test_rollback_of_a_whole_host_is_detected_while_the_other_witness_is_down`.

**Cost.** One flush a second on each disk while a metadata server is down; not measured. That start also waits for storage servers.

**What remains.** A rollback to an image from the last second before the failure, or a failure within 2 s of the first host's.
