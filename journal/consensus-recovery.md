# Restarting etcd members and metadata servers

## Problem

An audit of c1e1159 lost the namespace in four ways and stopped it in two.

| Steps | Cause |
| --- | --- |
| Replace each metadata server in turn, with `status --wait` in between | "Up" meant "has replied", and the reply could be 2 s old |
| Restore one etcd directory with `rsync`, and start the only current member late | `rsync` skips the unchanged anchor file, so the copy passed as the original |
| Restart the metadata servers after that | A position had no term, and file ids came from a counter that had been rolled back |
| Kill a second member while one restarts | Every restart erased the log and passed through a cluster of two |
| Fill etcd | Reads were transactions, which etcd refuses above its quota, and only a leader trimmed |
| Cut a client off from the leader | Followers only named the leader |

## etcd or an embedded Raft library

The C and C++ candidate that Debian 12 packages is libraft 0.15. We did not build on it; this comparison is by reasoning.
The hard case is the same for any Raft: member 2 stops, member 1 is copied, changes commit on 0 and 1, everything stops,
and 1 is restored. Members 1 and 2 are then bit for bit what a power loss at the time of the copy leaves, and that
case must proceed without member 0. Only evidence from outside the two can tell them apart. An embedded library would
even remove some, because the log and the store would share a directory and be rolled back together. It would give
direct access to the log position and a switch for candidacy, which cost us a parser of etcd's write-ahead log and a
trial run. etcd stays.

## Options for detecting a rollback

| Option | Outcome |
| --- | --- |
| Always wait for all members | Safe, but a dead server then needs an operator after every power loss |
| Inode number and change time of an anchor file | Kept, but misses `rsync` |
| Change time equal to modification time of the newest log file | Added. Catches restores that preserve times, also of a whole host |
| Metadata servers poll etcd's Raft index | Rejected: a copy, a change and a kill fit in one polling interval |
| Metadata servers write each head to a file before they act on it | Added. One `pwrite` for each append; flushed every 250 ms, off the commit path |
| Let etcd elect anyone, and check in the metadata servers only | Kept as the second check. Alone it lets the stale pair overwrite the log of the late member |
| Storage servers as witnesses | Not built. It would close the remaining case, a block-level rollback of a host while the other two are down or stale |

## Keeping the log at a restart

Once a majority without the member has served a linearizable read, nothing depends on what the member remembers, so any
log is safe. It may still be unusable: etcd panics if the leader remembers entries that the member has lost, and
on a damaged database. Replacing the member at every start had hidden all of that. A supervising parent would see such
exits, but signals to the daemon's pid must reach etcd itself. So the launcher runs etcd as a child until it has caught
up, kills it, and executes it. `--force-new-cluster` drops entries past the local commit index, which may be
acknowledged, so it is used only after a loss is accepted and fewer than two logs remain.

## A full log

With one metadata server left, trimming would make its directory the only copy, so changes stop at half the quota instead.
The quota is read from etcd's metrics. The `trimmed` key is gone, since writing it needed the space that trimming was to free.

## Measurements

Single runs on a heavily loaded machine.

- 72 rounds on real processes, in four clusters that c1e1159 had created, lost nothing and needed no operator. Each drew an
  old, empty or intact directory, a stale member, a late member, and whether whole hosts and the whole cluster stopped.
- With 400,000 files, `status --wait` returned 3.6 to 4.2 s after each metadata server was replaced, and the last one then
  served all files alone.
- A member with a forked log neither exits nor catches up, so its trial takes the whole timeout of 30 s.

## Mistakes

- Our first rollback test passed without a rollback: `rsync` compares modification times in whole seconds, and the log
  file has a fixed size.
- File ids from the clock would have let a new, empty file system delete the objects of the old one before a restore,
  because every id below the counter without an inode counts as deleted. The counters now hold the first id.

## The stall of a full restart

A restart of every daemon stalled clients for 4.8 s, against 1.7 s before the start policy. The first member to pass the policy listens at once, but
completes no handshake until it has a quorum. The other two then spent 1.5 s on a linearizable read of it and 1.5 s on a local one before they started.
Shorter timeouts would mistake a slow quorum for none. Instead, a launcher that saw no running peer within the last second counts the new ones as silent
without asking. The reads could have given that result too, so the policy sees no new input.

`fairfs_inject_faults --faults cluster_kill`, three alternating runs of 10 faults on an 8-core virtual machine with 0.4% steal time:

| | Median | Longest |
| --- | --- | --- |
| Before | 4.2 s | 4.66 s |
| After | 1.3 s | 1.58 s |
