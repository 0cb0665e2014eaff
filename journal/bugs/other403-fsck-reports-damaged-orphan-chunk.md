# OTHER403: `fsck` reported a damaged chunk of a deleted base (fixed)

- **Found by** the [audit](../audit.md). A disk returned with an old image, and `fsck` exited with 1 although no file was affected.
- **Cause.** A disk rightly repairs only committed bases, but `fsck` took every damaged chunk that remained for a failed repair.
- **Fix.** It asks the leader whether such a chunk's base is deleted.
- **Test.** `storage/fsck_reports_damaged_orphan_chunk`.
