# Maintenance, and the node key

## Maintenance

**Problem.** A server that is down for 15 s has all its data copied, although a planned reboot takes minutes.

The replacement of a failed member already defers its backfill for those 15 s, while it takes new writes. A maintenance only extends that, and the
delay before a chunk is rebuilt, so it adds no protocol. The alternative of keeping the absent disk as a member would acknowledge writes with one copy.

- The end time is in the cluster map, so it outlasts an election, and a forgotten maintenance ends by itself.
- Any other absent holder of a group or code set ends the postponement for it.
- A flash group evicts migrated data only with two full copies. Postponing its copy would fill the drive, and it is small.
- Two failure domains are refused, because some group has both copies in them.

## The node key

**Problem.** Each of 4,000 nodes had the key with which servers authenticate and administrators drain disks.

The node key is derived from the cluster key, so servers need no new file. A node proves it with a keyed hash, but accepts only the server's signature in return.
With a keyed hash in both directions, one node could pose as a server to the others.

A node skips the check of capabilities, as the cluster key does. Root there can open any file as any user, so the check would protect no data. It would
keep a modified client from charging another job; that was left out.

## The cost of a maintenance

A second failure during it leaves the groups of both servers unavailable, even after the first has returned: 20 of 90 groups in one test. The returned disk has restarted, so it cannot
know that it is complete. `disk accept-loss` merges it with the replacement, which has the newer writes.
