# HANG607: migration never finishes on slow links, and reports nothing

Found by a model tester.

**How it showed.** On links of 100 Mbit/s, 383 of 400 MiB were not encoded after 140 s and 4,100 MiB of traffic. `status` said healthy.

**Cause.** A worker sent two batches at once, and each piece had four tries of 4 s, which included its wait behind the others. One late piece ended the attempt, at log level debug, and the next began from the first byte.
A disk would also have forgotten an upload whose pieces waited for 60 s. Chunk repair and backfill ignored the link in the same way.

**Fix.** [Windows that follow the network](../transfer-windows.md), which has the figures, costs and failed tries. A late piece is only sent again. After four failures in a row, the worker logs a warning and `status` shows it.

**Tests.** `network/migration_never_ends_on_slow_links` (42 and 51 s, for 862 and 920 MiB), `BackgroundLinkTest` and `TransferWindowTest`.
