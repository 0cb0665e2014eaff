# LOSS330, WRONG331, OTHER332 and OTHER333: chunks that cannot be repaired

Model testers and the simulator found these. All but the last need more bad blocks in one stripe than the code has parity.

| Id | What happened | Cause | Fix |
| --- | --- | --- | --- |
| LOSS330 | Three drains, or three wipes in turn, made 24 MiB of a file unreadable where 3 were | A rebuild abandoned a chunk at its first undecodable piece, and the disk with the intact rest was released | A rebuild stores every block that it can get, and seals the others as lost |
| WRONG331 | An unreadable small file looked healthy after drains | An audit knows a base only from its surviving chunks | A final loss is sealed even if no block remains |
| WRONG331 | A restart forgot a known loss | The repairer kept its damaged bases in memory | The seal marks the chunk, and listings show the mark |
| WRONG331 | `fsck` exited with 0 on an unreadable file in 2 of 10 runs | Not reproduced. It counted a damaged chunk as repaired unless the disk called it lost, which a full or restarted disk does not | It verifies each such chunk again |
| OTHER332 | Bad blocks at different offsets lost their MiB | Reads and rebuilds accepted or rejected whole pieces | A rebuild decodes each block from the members that have it. A read splits its piece |
| OTHER332 | An overwritten bad block lost its MiB | A read or a migration also read the base under overwritten bytes | After an error, a read asks only for the bytes that the group lacks. A migration always does |
| OTHER333 | With 2+1, a disk returned with an old image and another failed 4 s later, while `status` was healthy | The first audits began 5 to 21 s after a start, and were not reported | They begin at once and precede rebuilds. Until they have listed every disk, `status` is degraded and `find --damaged` waits |

## Decisions

**A seal with lost blocks is merged into a stored chunk.** Replacing the chunk was simpler, but it would turn a transient read error into a loss. The old blocks stay, and each later pass tries them again.
A pass first checks that it would gain a block, so a lost chunk is not rewritten every ten minutes.

**The mark is a lost byte 4 GiB above the chunk's end.** The first version put it below the data. A lost index page then hid it, and the choice was between refusing the repair of such a chunk and
dropping the rule that only equal content replaces a chunk. The directory keeps the data end without the page.

**A partial chunk is also written while a disk is down.** A wiped disk stays down until `disk accept-loss`, so waiting for a final answer would let the next wipes take the rest. The member stays incomplete meanwhile.

**Servers list damaged blocks for a rebuild, and clients bisect.** A client stops at the first lost block, after eight splits. A rebuild needs all of them, which would take 511 requests to each source for a lost MiB.

## Tests that accepted too much

| Test | Before | Now |
| --- | --- | --- |
| `EIO` after an accepted loss, in the random migration runs | Any such message, once any loss was accepted. It also hid the file's later errors, and ended the check of the appends | The message must name an accepted group. The other errors and units are checked. A migration may fail only if a read of its file does |
| `AcceptChunkLoss` in those runs | Whenever a member was incomplete and a disk had ever lost records | Only for the disks that `status` names |
| The wait between two destructive faults | 32 s for every code | For m = 1 only, and until `status` is healthy |
| The random restores | `EIO` for any hole | Only after a second restore, which is OTHER11 |

They found nothing in 300 migration seeds and 40 restore seeds. The random repair test waited 45 s for audits, and now waits for the status. Seed 72 then checked the chunks during a move to a new disk, so it also waits for those moves; seeds 1 to 213 pass.

`find --damaged` still lists a file whose lost block was overwritten, until its base is migrated again.
