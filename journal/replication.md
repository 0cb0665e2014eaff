# Replication: versions for each byte instead of a replicated log

## Problem

The scheduler and the aggregator must be free to reorder a group's writes, across jobs and by offset. A
replacement must take new writes at once. A server that was away briefly must copy only what it missed. A
replicated log (PacificA, Ceph's PG log) wants writes applied in sequence order, so one throttled job would
hold up every other job in the group, and the log's length bounds how long an absence can be.

## Options (reasoned, not measured)

| Option | Why not |
| --- | --- |
| Sequence-ordered log with a commit index | Head-of-line blocking between jobs; a second, full-copy path for long absences. |
| Whole-chunk versions, as in 3FS | A 64 KiB write to a syncing member has to ship the whole chunk. |
| The primary is authoritative and members mirror it | After a full power loss the secondary is incomplete while it rolls back, and a primary with an old image would overwrite the good copy. |
| **Each byte keeps its highest version** | Chosen. |

With a version on each extent, applying writes is commutative and idempotent. That gives four things from
one rule: free reordering, retries (write it again with its first version), backfill under live writes, and
repair. One comparison of per-object digests serves the merge after a power loss and the backfill after any
absence. The price is that extents of different writes never coalesce, so the index has to be paged.

## Details that the first sketch got wrong

- *Acknowledge overlapping writes in any order.* A read could see the later write and then the uncovered
  part of the earlier one. Overlapping writes commit in version order; others do not wait.
- *Let a read keep its snapshot and wait for its versions to commit.* The primary could show write A
  without B while the secondary showed B without A. The read takes a new snapshot, and later writes to its
  range wait so that it cannot starve.
- *Backfill can ignore writes of the current epoch.* An uncommitted write hides the old bytes on the
  source, and if the source then dies the new member has neither. A backfill ends with a commit barrier.
- *Drain by swapping the secondary.* One failure during the copy would lose data. Groups have up to four
  members, and a member leaves only when two others are synced.
- *Keep a returning member's request table.* An entry for an uncommitted write would make a retry reuse an
  obsolete version. Backfill replaces the entries of earlier epochs.

## Epochs are bound to incarnations

An epoch names the incarnation of each member, so no epoch is stored on disk and starting one costs no
flush. A restarted disk is demoted whenever a peer has kept running, which handles an old image without
having to recognise it. Only when all members restart does the controller rely on the log sequence in the
map, and then the merge is a union, which an old image cannot damage.

## A leader that reaches only etcd

Such a leader renewed its lease forever. Resigning whenever no heartbeat arrives would rotate the leadership while all
storage servers are stopped, with an outage at each change. Instead the leader compares: storage servers send heartbeats to
followers only while they cannot reach it. It resigns after 3 s in which a follower has had more reporting servers, or in
which it has had neither a heartbeat nor a follower's reply, and then lets the others run for election first. One
needless rotation remains: the last running metadata server resigns repeatedly while every storage server is down too.
