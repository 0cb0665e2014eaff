# HANG744, HANG745, SHARE747: reads of a changed migrated file

- **Found by** a model tester. HANG744 and HANG745 are regressions of the [fix of SEC602](SEC601-SEC602-dead-bytes-in-bases.md), since which a storage server reads such a base for a non-owner.
- **HANG744, mostly fixed.** A read took 70 s if that server was isolated from the other daemons, 3 s if it was paused, and 3 to 8 s each time if only the client was cut off from it.
  - **Cause.** The client chose the server by a hash and kept it until a timeout, without polling the map. A retry could choose it again.
  - **Fix.** After 250 ms, `LiveRead` polls the map and probes the server. If that is down, or silent for 500 ms, it adds an attempt on a server that it has not tried. It avoids suspect disks.
    Slowness alone causes no second attempt, because a limited job would be charged twice.
  - **Cost.** A read that takes over 250 ms sends up to four probes a second.
  - **Open.** The next read does not know of the failed probe, so a client that is cut off from a running server waits 0.75 s in each read that chooses it, unless another request has made that disk suspect. `StorageClient` should share its `ShardProber`.
  - **Tests.** `migration/reader_of_changed_file_` with `stays_with_isolated_server`, `waits_for_silent_server` and `is_not_relayed`, whose `--one-range` shows the open part. They judge times, so they are manual.
    CI runs `DeadBytesTest.NewReaderLeavesASilentOrIsolatedServer`. The slowest reads took 1.8 s beside an isolated server, 1.5 s beside a paused one, and 2.1 s in the first round of a cut-off client.
- **HANG745, open, not attempted.** Without a leader, such a read waits unless the server has the layout. It caches 256, by uid and segment, and each 16 MiB may use another server.
  The client could present a layout that the leader has signed. Script: `migration/reader_of_changed_file_needs_leader`.
- **SHARE747, open, not attempted.** A job with a limit of 8 MiB/s read a wholly overwritten migrated file at 3.2 MiB/s, and at 4.0 as its owner. From the code, `UnitRead` reads the range from both
  the group and the base, a server that reads for the client reads the group too, and each read is charged. Script: `migration/reader_of_overwritten_base_gets_half_its_limit`.
