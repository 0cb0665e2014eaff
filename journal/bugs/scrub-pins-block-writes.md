# Overwrites on a nearly full disk waited for a scrub

**Found by** a model tester. During `fsck` on slow disks that were 80% full, overwrites took up to 9 s. This was the remainder of [SHARE1](share1-background-work.md).

**Cause.** A scrub pinned the zones of a whole page until it had read up to 32 batches at its low share. The log could not reuse those zones.

**Fix.** The first read of each batch holds no pin. If the log has reused a zone, that read fails its checksum, so it never reports or repairs anything, and its data does not enter the cache.
The scrub plans a failed batch again and reads it with pins, one batch for each disk at a time. Only a batch that fails again goes to the unchanged verification and repair.
A repair's reads still pin zones, so they now also get the minimum of 50% while writes are stalled.

**Test.** `BackgroundWorkTest.ScrubDoesNotBlockOverwritesOnNearlyFullDisks`. Without the fix, the slowest overwrite takes 13 s in virtual time. The test also expects every byte
to be verified, with no repair and no read error. The tester's script was not rerun.

**Cost.** A batch whose zone was reused is read twice, and a damaged batch two more times than before.
