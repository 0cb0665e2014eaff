# HANG709: `metadata accept-loss` never returned in a cluster without data

Found by five tests in `test_consensus.py`, before LOSS606's fix was released.

**Cause.** The command waited for the listing of chunks, and a disk serves nothing after a restore until the map has a group.

**Fix.** If neither the map nor any disk has a group, there is no chunk to list.

**Test.** `test_second_member_joins_although_the_first_restarts_after_the_addition`.
