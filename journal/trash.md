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

## Space

Trash is charged to no quota, which is simpler than reclaiming it inside a refused request. A user can thus hold more than the quota for up to 30 days, but only in space that nobody needs.

The leader gives the only final `ENOSPC`, so one hook there turns it into a retry while trash is left or its deletion is under way.

Two mistakes of the first reclaimer were found in testing. It ignored which disks were full, so one full layout emptied everybody's trash; now only files on nearly full disks go early.
And it credited each file's size, so 100 sparse files delayed a write by 292 s; now a pass that gains little is followed by one four times as large.

The first version took the free space from `df`, which counts a disk that is down as full. A restart of the cluster would have emptied the trash.
