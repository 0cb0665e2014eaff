# The cleaner

## Problem

`write-aged.toml` starts a checkpoint on disks that are 80% full, with garbage in every zone. It got 27% of its limit, and
never improved. The cleaner appended old data to the log, between the new checkpoint's pieces. Deleting that checkpoint
left each zone as full as its victims had been, so the same bytes were copied again for every checkpoint.

Figures are single runs of `workload_model`, or of `store_benchmark overwrite`.

## Options

| Option | Verdict |
| --- | --- |
| Let the cleaner and the writers take turns of a whole zone in one log | Not built: a 256 MiB zone would stall writers for over 4 s |
| A second log, with its own replay | Not built: recovery would have to order two logs |
| Write the copies to a zone of their own, flush, and log only their addresses | Chosen. Replay needs one rule more: a free zone that gains live bytes is in use |
| Clean while clients use under a fifth of the disk | Chosen too. Otherwise every burst starts with no free zones |

The log still takes the copies when there is no free zone to spare, or when one extent exceeds an eighth of a zone, so
the reserves that keep a full disk writable are unchanged. The log used to claim every free zone at each checkpoint; it now
takes a quarter of them while the cleaner runs. The cleaner also reads only live ranges, up to 8 MiB at once, where it read
windows of 2 MiB with their garbage. That was not measured apart from the separate zone.

| | Before | Separate zone | Also 45 s of spare time |
| --- | --- | --- | --- |
| `write-aged`, first 8 s | 111 MiB/s | 126 | 391 |
| The last 8 s of 30 | 139 | 356 | |
| Random 64 KiB overwrites, 85% full | 15.6 | 16.3 | |
| The same, with an index 4 times the cache | 0.7 | 1.4 | |

The first seconds cannot be fast: freeing a byte from zones that are 70% live passes over 3.3 bytes and writes 2.3.
Overwrites beyond the index cache still read a page for each write and each moved extent.

## Does `weights.toml` need cleaning?

It did. Its lightest writers keep a file for longer than the benchmark's 2.2 GiB logs took to wrap, so after 20 s no zone
was empty: victims were 6% live on average. Each 17 MiB zone then cost about six seeks and two flushes, and a checkpoint
followed every third. A heavy job got 77 MiB/s, against 91 on 8 GiB disks. The separate zone did not help (80 before it),
since that data is copied only once.

A zone for each job would avoid this, at the price of a seek for each turn; we did not build it. A 20 TB log takes two days to wrap,
so the benchmark now sizes its disks for the lifetime of the slowest writer's files, if memory allows. That changes the
benchmark and not the store: the same mix on small disks still pays for cleaning.
