# HANG20: one crash stopped all writes after two changes of address

**Found by** a model tester. Both followers had moved, and no storage server found the next leader.

**Cause.** A server or client learned an address only when it was named as the leader.

**Fix.** Replies to heartbeats, lease polls and keep-alives list all addresses.

**Test.** `ClientThatKnowsOnlyTheLeaderLearnsTheOtherAddresses`.

**Cost.** About 20 bytes for each address in those replies. A client that sends none of them learns nothing.
