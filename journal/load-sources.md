# Which node and which file cause a load

## Problem

`top` showed jobs, and `client list` sessions without any rates. An administrator could not get from a busy job to the node or the file.

## Options

| Option | Verdict |
| --- | --- |
| Permanent counters for each client and file | Two hash look-ups for each request, and a table that must forget among a billion files, although hardly anybody looks |
| A ring of sampled requests | Cheap, but inexact, and it covers milliseconds on flash and minutes on an idle disk |
| Count only during a request of `top --sources` | Chosen. It is exact, and otherwise costs one test of an empty list |

A shard replies with its 128 largest sources by bytes and by requests, so the sum for a source that is small on some shards is a lower bound.

The first version took `ServiceNote::client` for the session's id, and named no client: that id is random for each handle, and reads carry no other.
Instead of eight more bytes in three kinds of read, the id now starts with 28 bits of the client's. A prefix that two sessions share names neither.

An inode records its directory but not its name. So `top` asks the leader for the directory, lists up to 65,536 of its entries, and keeps the names for 30 s.
Metadata requests are still counted only by job.

## Cost

Two servers with one disk each in memory, at real-time priority on a busy machine, four alternating runs of 4 s. The new build also has the guards of [a disk's return](disk-return.md).
`top` was not running. MiB/s, mean and range:

| Load | Before | After |
| --- | --- | --- |
| One writer, 4 KiB | 53 (45-60) | 55 (49-59) |
| 64 writers, 64 KiB | 735 (686-771) | 745 (666-833) |
| 64 readers, 4 KiB | 353 (257-415) | 352 (326-379) |

No difference shows, but these runs could not reveal one below about 10%.

## The monitor's share chart

The chart divided all service, so a repair or a scrub in the disks' spare time shrank the applications' lines even if their bandwidth was unchanged.
It now divides the applications' service alone. Background jobs stay in the bandwidth chart and in the tables, whose shares are still of all service.
The page's disk table has 200 rows, because the 6,000 disks of a large cluster would add over a megabyte to each refresh.
