# WRONG611: a killed writer's file never gets an exact size again

- **Found by** three model testers. Three files of 20 MiB were charged 3 MiB, `get --archive` copied them in every run, mounts never cached them, and after migration they could not be opened without their former disks.
- **Cause.** A session's expiry, or a write of unknown outcome, set `Inode::has_lost_writer`. Only a truncation or a restore's audit cleared it.
- **Fix.** `LostWriterSettler` finds such files in a new table, which one scan fills for older file systems. It logs the size and the charge, and clears the mark, once no write can follow:
  1. A client sends a write only while its session is certain to exist, and a shard refuses it 90 s later. The leader waits 2 minutes on its own monotonic clock.
  2. Every shard then confirms by heartbeat that it has answered all writes that it had accepted. Shards now report that always, not only while there is a fence.
  3. The queried groups have two full copies, so no merge can add a write.

  The modification time of the expiry advances by 1 ns, so that `--archive` does not skip a copy that lacks a late write.
- **Rejected: a new generation.** It would settle at once, but by the code clients take it for a truncation: a paused writer's append or mapped pages would fail, and a restore of an earlier backup would take the file's holes for lost data.
- **Cost.** One more record for each lost handle's file, and a query of its last segment. For 2 minutes after the expiry the file still counts as open. A change of leader begins the wait again, and a group without a running disk delays all files.
- **Tests.** `LostWriterTest` in the simulator. All 9 fail without the settling, 4 with a wait of 10 s, and 1 without step 2.
  The three reproduction scripts now wait until 15 s after that delay instead of at most 30 s, as their report had proposed.
- **HANG290** stays open for a file that has a writer. A killed writer's file now leaves that state. HANG16 is the wait for the expiry itself, and is unchanged.
