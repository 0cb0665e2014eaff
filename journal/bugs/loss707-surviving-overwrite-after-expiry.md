# LOSS707: overwrites that survived `accept-loss` gave `EIO` an hour later

**Found by** a model tester, on real processes with clock steps. [The fix of LOSS605](loss604-loss605-j5-accepted-loss-misjudges-copies.md) had caused it.

**How it showed.** Migrated files were overwritten, and only a former member kept the overwrites. After `accept-loss`, 400 blocks read right. After three rounds of [the expiry](../expiry.md), 176 did.

**Cause.** Only the object's eviction record shows that an extent of a lost epoch follows the base (`MayPrecedeBase`), and that record expired.

**Fix.** In a group that has lost an epoch, an object with extents keeps its records (`GroupReplica::ExpireEvictions`).

**Tests.** `LostGroupExpiryTest` in `tests/simulation/migrated_write_test.cc`, and `restore/surviving_overwrite_gives_eio_after_expiry`.

**Cost.** 44 bytes for each such record, until the segment migrates again. The object stayed anyway.

**Rejected.** Trusting extents from `expiry_epoch` on. A base that is newer than the floor can have replaced them, which is LOSS605 again.

**Still open.** If the record had expired before the loss, such an overwrite gives `EIO` at once, as the manual allows. To tell it from an old copy, the read needs the epoch of the base's snapshot.
