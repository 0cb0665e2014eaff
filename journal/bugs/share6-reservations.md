# SHARE6: reservations idled other disks, and small reads got half of theirs

**Found by** a model tester. Beside a reservation on two of eight servers, a wide writer got under half of the other six. Reads of 4 KiB got half of a reservation or a limit.

**Cause.** Placement knew only weights, so it expected the light job with the reservation to yield its disks. A read was charged for the aligned
range on the device, which is usually 8 KiB for a read of 4 KiB.

**Fix.** Heartbeats carry the reservation as an appended field, and the plan gives no job less than that. A read pays only for the bytes that it asked for,
unless the rest is under 1/16 of the range. A later read of the rest pays as a cache hit.

**Tests.** `JobSettingsTest.PlacementSteersWideWriterAroundAReservation` and `SmallReadsGetTheirWholeReservationAndLimit`.

**Cost.** A small sequential read that finds the rest of a block in the cache now passes through the fair queue. That was not measured.
