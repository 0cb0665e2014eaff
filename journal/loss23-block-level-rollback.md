# LOSS23: a block-level rollback of a metadata host goes unnoticed (open)

**Found by** a model reviewer. The manual lists it as a limit.

**Cause.** Host 2 is off, hosts 0 and 1 commit a change, host 0 dies, and host 1 is rolled back below its file system. Hosts 1 and
2 then hold exactly the bytes that they would hold after a power loss before that change, with host 0 dead.

**Fix.** None. The two cases cannot be told apart on those hosts, and the manual promises that the second needs no operator. A
witness that flushed before each acknowledgement would not help, because host 2 was off. Waiting for all three hosts would end the
bug and break that promise. Storage servers as further witnesses would narrow the case, at the price of a flush on disks for each
change; that was not built.

**Test.** `test_rollback_of_a_whole_host_is_detected_while_the_other_witness_is_down`, which is expected to fail.

**Cost.** None.
