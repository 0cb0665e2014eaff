# OTHER743: after a restore, `find --damaged` listed intact files for good

- **Found by** a model tester. A file that was rewritten with `O_TRUNC` after the backup was listed even once every byte had been overwritten and migrated.
- **Cause.** `DamageFinder` reported each inode with lost ranges. Only a truncation removes those, but a read fails only at a hole or a doubtful base inside them.
- **Fix.** The leader returns the ranges. The finder lists the extents of the segments that they overlap, and reports the file only if a byte below its size has neither an extent in its unit's group nor trusted data of a base. Removing the ranges at a migration would not have helped files that have not migrated.
- **Test.** `operator/find_lists_intact_file_after_restore`, and `operator/find_follows_the_errors_of_lost_ranges`, which compares the listing with reads down to a hole of one byte.
- **Cost.** A listing of each object in a segment with lost ranges. `InspectFileReply` has changed. A base with inexact holes counts as damaged inside a lost range, because only its bytes show whether a read fails.
