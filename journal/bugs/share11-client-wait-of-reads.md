# SHARE11: a real server ignored the time that a read had waited in its client

- **Found by** a model reviewer, in the code, while tracing [SHARE3](share3-limits.md).
- **How it showed.** After admission, a disk's oldest read got no credit for its deferral, and did not raise the disk's lead on a limit. Virtual time hid this, because its clock stands still within a task.
- **Cause.** The fair queue recorded the wait just before the engine took the read's arrival time. The record then looked like that of an earlier, finished request, and was dropped. Writes had the right order.
- **Fix.** The engine reports the arrival after it has queued the read.
- **Test.** `DiskEngineClockTest.ClientWaitOfAReadCountsOnAnAdvancingClock`.
- **Cost.** None measured. Real servers now order reads as the simulation does.
