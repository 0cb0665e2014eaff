# WRONG402: `find --damaged` omitted a file of which no chunk remained (fixed)

- **Found by** the [audit](../audit.md). After the three servers of a small migrated file were lost and the loss was accepted, reads gave `EIO`, but `find --damaged` listed nothing.
- **Cause.** The disks learn of a lost stripe from its remaining chunks. The command asked for a base's chunks only while more than m members of its set were unavailable.
- **Fix.** It also asks if the set's membership has changed since the base was planned. A move or a replaced base also makes chunks vanish, so a second check with new metadata confirms each find.
- **Limit.** `fsck` and `status` work from what the disks hold, and never read layouts, so they cannot see such a file. [WRONG601](wrong601-base-without-any-chunk.md) removed that limit.
- **Test.** `storage/find_omits_file_without_any_chunk`.
