# LOSS724: a restore loses the writes that followed a move (open)

- **Found by** its authors, as a documented limit, and reproduced on real processes (`restore/restore_loses_writes_after_move`). Two of eight servers filled up after the backup, and a writer's segment moved off them.
  After the restore, the file's first 2 MiB, which the backup had, were intact. The later writes gave `EIO`. Without the full servers they survive.
- **Cause.** Only the metadata has a move's targets and kept ranges. The disks show that a generation is lost, but not whether a move or a truncation had it.

No fix was built. These were analysed:

| Option | Obstacle |
| --- | --- |
| Ask every group for the segment's objects, and map each unit to the group that has it | A layout cannot express an arbitrary mapping within 128 KiB. An earlier restore leaves objects outside the layout, whose old data would return |
| Copy those objects' data into the backup's groups | The same old data, and those groups are often full |
| Store each move on the sealed groups, and let the audit append it again | The most promising. It needs a fourth step before clients get the layout, a record that catch-up copies, and groups that the backup's map lacks |
