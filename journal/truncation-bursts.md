# Bursts of truncations

## Problem

A file of over 1 MiB has a layout on every pair of disks. When 8,000 ranks opened theirs with `O_TRUNC` on 1,536 disks, the leader sent 6 million requests, up to 256 at a time
for each file. They timed out after 2 s, and each file then repeated its whole step. Other jobs stalled for 20 to 120 s, and the leader was deposed.
Separately, a truncation that had gone to a silent server waited for one timeout after another, 6.5 s in all, although the failover had ended after 1.7 s.

## Changes

| Change | Effect |
| --- | --- |
| A request carries up to 32 objects of one group, a group has 4 requests in flight, and no step starts while 16,384 objects are in progress | The work is bounded, so nothing times out for lack of CPU |
| Jobs take turns, both to start steps and in each batch | Another job's truncation waits for one batch. One queue for each group would have put it behind the whole backlog |
| Only the failed objects are repeated, and the route that worked is kept | |
| A batch is sent again as soon as its group has a new epoch | 6.5 s to 1.7 s with real processes |
| A file without handles is fenced only in the groups of the units below its old size | The storm needs 16,000 objects in place of 6 million |
| A deletion repeats only its failed groups, and has a limit on requests and on the pairs of file and group in a round | One failed disk no longer causes a request to every disk each 2 s. Not timed |

One run each, with real processes on a machine with a load average of 80 on 32 cores:

| Case | Objects | All opens | Another job's slowest create, write and close | Elections |
| --- | --- | --- | --- | --- |
| 8,000 files, 1,536 disks | 16,000 | 4.6 s | 0.5 s | None |
| 4,000 files that also have a reader, 192 disks: batching alone | 388,000 | 7.0 s | 0.6 s | None |

Files that do have data in every group still need 6 million objects at that size. That was not run.

## Why the narrow fence is safe

Without a handle and with an exact size, no write is in flight, and no unit past the size has data. The only clients with the old layout have lost their sessions. They confirm their
handle before they write or return a hole, and then see the new generation. Each segment keeps one fenced object, because the audit after a restore finds a lost truncation by that generation.
Moved segments and restored files are fenced in full.

We first wanted to allow open readers too, since a hole past the settled size always causes a size query. But one `DataEndRequest` of that query could be delayed until an unfenced object
had data of the new generation, and the reader would take that size as settled in the old one.

## Rejected

| Option | Why not |
| --- | --- |
| Batches for each disk | A group that cannot commit would hold up the disk's other groups, and a batch would need several epochs and routes |
| One fence record for each file and disk | A new table in the store, which catch-up must also copy. Not built |
| Keep the layouts of a truncated file | The next checkpoint would be placed by the load of an hour ago |

## Mistake

The repeated deletions had a second purpose: they renewed the tombstones on the disks that had answered. `TombstoneStaysUntilItsDeletionIsComplete` failed, so all groups get the request every 10 minutes.
