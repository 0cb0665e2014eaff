# Which replica streams a stripe unit

## Problem

Each replica should read half of a file, in long contiguous parts of its log. The client used to alternate replicas by file
offset ([read-ahead.md](read-ahead.md)). That works only while the log is nearly in file order. Real processes drift more than
modelled ones: `restart-read.toml` gave 1,716 MiB/s in the model and 1,357 on real processes, whose disks passed over the other
replica's pieces about 200 times a second.

## Design

Both logs are nearly in order of version, however the writers drift. A write now advances the sequence by its size, and
alternate 16 MiB ranges of sequences belong to each replica. The client does not know versions, so a replica redirects a
request that is not its own, once, and the client remembers that for the object. The first extent of a stripe unit decides for all
of it; otherwise a read of unaligned records would need both replicas. A redirection costs a round trip, also for about half of all
random reads of 64 KiB or more. It precedes admission, so that a read is not deferred at both replicas. That alone did not shorten
the slowest read of `weights.toml` (1.5 to 2.0 s over three seeds, either way).

Percentages of the limit, from single runs of `workload_model` on `workloads/variants/read-*.toml`:

| Change | `drift-10ms` | `drift-20ms` | `segmented` | `segmented-few` | `segmented-both` | `file-per-process` |
| --- | --- | --- | --- | --- | --- | --- |
| By offset, 8 MiB runs | 62 | 31 | 30 | 67 | 39 | 48 |
| By offset, 16 MiB | 71 | 24 | | 64 | | |
| By offset, 32 MiB | 80 | 23 | | 66 | | |
| By version, 16 MiB | 81 | 50 | 27 | 62 | 18 | 47 |
| Plus a window of 1.6 s for a job that is alone | | 65 | | | | |
| Plus a rewind of the sweep every 30 ms, and later, larger refills (kept) | 82 | 67 | 28 | 64 | 40 | 48 |

Real processes then gave 1,694 MiB/s for `restart-read.toml`. Runs of 8 MiB lost ten points after 5 ms pauses, and runs of 24 MiB
lost four on `segmented-few`. Segmented readers lose two or three points, because writes are sorted after they get their
versions, which blurs the ends of a run. `segmented` later rose to 37, with redirection before admission and steadier estimates of
the disk's costs, which were not measured apart.

## What failed

- **Choosing each sweep for its density and age**, in place of the elevator: 73, 46, 26, 57 and 14 in the first five columns. Waiting for
  dense sweeps lets the readers drift apart, which makes later sweeps sparser. With weaker aging `drift-10ms` fell to 39.
- **Always returning to the lowest address** starved the last readers of a pass once the first had started over (75 for 82).
- **One matching of disks for all files**, so that a disk's log has one group: `file-per-process` gave 49 to 52 and was unstable. Its
  read-ahead is for each file, so memory fills with pieces far ahead of the sweep. Reading ahead by log position came later: see [restart-reads.md](restart-reads.md).

With 160 segmented readers, 56 MiB is about 1 MiB for each stream, and the writers' drift scatters that over several MiB of log.
Only more memory, or rewriting the file in order, would help.
