# LOSS34: a client in a partition with half of the storage servers wrote under a lost lock

Found by a model tester.

**How it showed.** With 12 servers in four racks, a mount was cut off with two racks. Another mount got its lock after
20 s, and its own writes still succeeded.

**Cause.** A client took five silent storage servers for an outage of the metadata servers. The leader keeps sessions
only if more than half are silent, so the rules disagreed from ten servers on.

**Fix.** A client needs more than half too. It asks a sample first, and all servers once no server of the sample has
heard a leader for 0.6 s.

**Test.** `ClientThatIsCutOffWithHalfOfTheServersDoesNotRelyOnItsLock`.

**Cost.** Without a leader, a client that waits asks every storage server five times a second, and above nine servers it
can need 0.2 s more to conclude that there is none. Not measured.

**Failed attempts.** None.
