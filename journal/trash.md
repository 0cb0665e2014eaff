# The trash

**Problem.** A mistaken `rm -r` was final. The remedy must cost rotating checkpoints nothing, expose nothing, and never cause `ENOSPC` or `EDQUOT`.

## Where a removed file stays

| Option | Objection |
| --- | --- |
| A rename into a hidden directory | Each removal would change one shared directory, or need a copy of the path with its permissions. Quotas and scans would see the files |
| A table of removed inodes | Migration, the collection of chunks, backups and audits all take a missing inode for a deleted file. One that was overlooked would lose data |
| The inode stays, marked as dormant, and each removed name gets a record (kept) | Requests that name an inode by id must refuse it. One that is overlooked treats it as an open, removed file |

A record is keyed by its directory's inode, so a later rename of that directory costs nothing, and a tree is found from its top. A directory outlasts its
entries' records, so their paths stay known. It comes back as a new inode, because a kernel marks a removed directory as dead.

## Age

Inodes had no creation time. The modification time alone would leave out a file that is edited daily, which is the most valuable kind. The creation time alone
would leave out a tree that was imported an hour ago. The earlier of the two counts.

Settings apply to existing subdirectories, so a removal reads the directories above it. It skips that if the file is younger than the lowest age that
any directory has ever had.

## Access

A check of the present permissions alone is unsafe: Alice removes a file from a private directory, opens that directory to Bob, and Bob restores the file.
So a record keeps the permissions of its directory, and of each one above that not everybody may search, and both sets must allow the removal.

A removed directory's permissions cannot change, so once it is restored, its inode names the copy, whose permissions are the present ones. Any other
destination must keep out everybody whom the recorded directories kept out.

## Space

Trash is charged to no quota, which is simpler than reclaiming it inside a refused request. A user can thus hold more than the quota for up to 30 days, but only in space that nobody needs.

The leader gives the only final `ENOSPC`, and does so only after a pass that began after the refusal has found nothing to delete on the request's disks.

| Source of a file's bytes on a disk | Result |
| --- | --- |
| Its size, with an amount that grows fourfold while passes gain little | The first design. Sparse files, killed writers, outages and files on other disks each emptied the whole trash |
| Its layouts and bases | Exact for chunks, but a layout does not say which units were written or evicted |
| The disk's index, by `MeasureFilesRequest` (kept) | One request for each disk and about 400 files. Chunks are not indexed by file, so the disk reads its whole chunk directory in memory |

The same request returns the free space and what remains of the files that were deleted before, so no delay has to stand for a deletion's end.

A disk that has not reported to this leader counts as empty, because the map's `recorded_free_bytes` dates from the disk's last change of state, and may be months old.
A reserve that is too small then costs only time: writes, repairs and `fairfs migrate` ask for space. Automatic migration does not, because nothing fails without it.
