# Reading bases: merging, decoding, hints and runs

A migrated file must read back at 70% of its disks' rate, with any rank count and pattern, and with two servers lost. A blocking reader of 1 MiB pieces
pays a seek for each, and 300 interleaved ranks have only 19 MiB in flight. [The formats](chunk-formats.md) predicted both.

## Merging and decoding

- A read asks its group and its base at once, and fills the group's unwritten ranges from the base. It does not wait for the base if the group has every byte.
- The reply gives the end of the last hole of a truncation. The unwritten ranges that the base does not fill are holes too.
- Chunks are immutable, so any k members decode right data. The layout is therefore fetched only when decoding fails, and not at each `kNotFound`.
- `EIO` needs more than m lost members, and a map and a layout, both requested afterwards, with the same set and base. Otherwise the base may only have been replaced.
- A dead server looks like a restarting one. A disk counts as lost after 30 s down, but not while most disks are down, so a restart of the cluster only delays reads.
- A hedge costs k reads, and a healthy disk may spend 0.8 s on the runs of others. So a bulk read hedges after 1.2 s of silence, and a small one after 0.1 s or more.
- Under a contents lease, [retired](retirement.md) ranges skip their groups and are read in whole mebibytes, not in stripe units.

## Hints and runs

| Option | Verdict |
| --- | --- |
| Read ahead into the client | Not built. It cannot serve interleaved ranks, whose cells belong to many clients |
| Let the server detect streams | Not built. The next cell is on another disk, and only clients have the layout |
| **Clients announce ranges, and each disk reads them in runs** | One mechanism for both patterns, and for the sources of a degraded read |

Interleaved ranks do not coordinate. A hash picks one byte of each cell, and the rank that will read that byte announces the cell.
A run takes memory only as it advances, so seven blocking readers of 16 MiB cells cost seven seeks in a cache of 64 MiB.

Each row adds to those above it. The figures are MiB/s on 12 nearline disks in virtual time (`workload_model ... plant_bases=true`), with the start, from single runs of 8 to 20 s.

| Change | 50 segmented ranks | 300 interleaved ranks |
| --- | --- | --- |
| Hints and runs | 1,209 | 1,774 |
| A run with a close reader ignores a cache that only queued requests fill | 1,353 | 1,766 |
| An expired hint loses its memory but can still join a run | 1,525 | 1,766 |
| A run starts at the beginning of its cell, not at the oldest request | 1,498 | 2,103 |
| Such a run may evict announced data (10 s, so more of the collapse shows) | 1,345 | |
| Whole mebibytes; from here on with flash, which doubles the chunks to 32 MiB | 1,723 | |
| Reads of fetched data are never deferred or paced, and late runs keep 4 MiB | 1,905 | 2,110 |

**The wrong guess** was that the segmented rate follows from the cell size. It fell from 1,900 to 750 MiB/s within six seconds, because every limit that shortens runs is
a positive feedback: a disk with more waiting ranks seeks more, and so gathers more ranks. Admission was the least obvious one. It deferred the next read
of the very rank whose run was in progress.

## At 1.3 ranks to a disk

62 ranks on 48 nearline disks, in virtual time, without limits of the network. 40 TB in 5 minutes on 1,536 such disks need 39% of their rate.
Segmented ranks get 71%. Interleaved ranks get 38.5% over 8 s, and 43% after the first second, so they have no margin. Their disks are idle for half of the time.

| Lead time, s | Rate averaged over, s | Interleaved, percent |
| --- | --- | --- |
| **0.6** | **0.3** | 38.5 |
| 1.2 | 1.0 | 40.2 |
| 1.8 (5 s, in which the first row gets 35.5) | 0.3 | 21.0 |

Announcing further ahead was expected to help. The likely reason that it does not is that the ranks' estimates differ, so late cells take the memory before early ones.

**The cause was memory.** A trace showed that nearly every stall was a cell that had been announced in time, on a disk whose 54 MiB held three later cells. The ranks read in lockstep,
so each such cell stops them all for 80 ms. Announced data may now double the cache. It takes that memory only during a restart.

| Interleaved, 12 servers of 4 disks, with the start | Seconds | Percent |
| --- | --- | --- |
| 64 MiB | 6 | 25.1 |
| The same, with a lead of 1.2 s and the rate over 1 s | 6 | 25.6 |
| The same, and an earlier cell takes the memory of later ones; not kept | 5 | 22.6 |
| 128 MiB | 6 | 67.1 |
| The same, with that longer lead | 6 | 64.6 |
| **128 MiB, as built** | 8 | **72.4**; 82 after the first second |

With 48 servers of one disk the rate rose from 48.5% (6 s) to 77.7% (8 s). Segmented ranks get 75.4%. The command is
`workload_model workloads/lab-restart-interleaved.toml OUT plant_bases=true duration_s=8 cluster.disks_per_server=4 job.0.processes=62 job.0.file_size=79360MiB`.

`restart-two-jobs` with `erasure_code = "4+2"` and disks of 3 GiB, on real processes and a loaded machine, got 682 and 708 MiB/s (405) in one run. Its slowest read took 1.5 s.

## On real processes

Single runs with smaller files, on a machine with a load of over 100 on 32 cores, so they are only indications. Segmented ranks got 1,766 MiB/s in one run.
Another got 454 MiB/s, with waits of 9 s and idle disks; its cause is unknown. Interleaved ranks got 1,041 MiB/s. `get` and `cat` read 2 GiB in 1.7 to 1.9 s.

## Degraded streams

With two of 14 servers lost, `lab-two-failures` fell to 630 MiB/s. A rank in a lost cell read 1 MiB from each of eight disks in step. Most ranks were in such cells, so each disk had a dozen
runs that could advance only as fast as the slowest disk, in a cache of 64 MiB. It read 3.5 MiB for each seek, and every sibling cell twice.

`RunDecoder` requests the whole announced cell from each source at once, and adds each reply to the result. It needs no buffer for the sources, but cannot change them. If one fails or is late, the readers decode their own pieces as before.

The figures are MiB/s over the 30 s after the failures, from `workload_model lab-two-failures.toml OUT plant_bases=true`. A repair starts in the 15th of them.

| Change, each on top of the previous | MiB/s | Bytes read for each byte, calculated |
| --- | --- | --- |
| None | 616 | 2.0 |
| A lost cell is decoded in one run | 778 | 2.0 |
| The run keeps the stripe's later cells, and decodes a second lost one | 962 | 1.3 |
| The sources get no hints | 1,082 | 1.3 |
| The stream keeps the stripe's earlier cells as sources | 1,339 | 1.0 |

The wrong guess was that long runs suffice. Decoding only the second lost cell along with the first gained 6%. Hints to the sources gained 6% while runs kept nothing, and cost 11% once they kept the later cells.
Reading a degraded stripe whole at its first cell was not built, because it wastes half a stripe at the end of each stream.

On real processes, on a machine with a load of over 100, single runs of the unchanged workload gave 1,014 MiB/s after the failures without the last row, and 1,059 with it. Their last 10 s had 767 and 950.
The slowest request took 1.6 s. The gap to virtual time was not traced.

## Uploads

A job's seals and reads used to wait behind all its uploads. They now alternate with them, and a short read goes first. The description is written with the last piece,
and seals share a flush. These gains were not measured apart.

## Not done

- The 48 disks above stand for 1,536, whose bytes the model cannot move.
- Interleaved ranks decode each piece of a lost cell from k others, and read the sibling cells twice.
- The first read of a run waits for up to 128 MiB, also in a job with a low limit.
- In virtual time, the rate is 300 to 400 MiB/s for the 2 s until silent servers count as down.
- A segment of 256 MiB gives chunks of 32 MiB, so each seal and index page serves half the data that the formats assumed.
