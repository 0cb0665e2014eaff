# LOSS15: another file system adopted and erased a disk

**Found by** a model tester. A second cluster, or an empty one after a failed restore, took the disks. Their files then read as
zeros, and `status` was healthy.

**Cause.** Nothing named a disk's file system. Any unknown uuid was registered, and the disk dropped each group whose number the
other map had.

**Fix.** A file system's id is the uuid of its disk 0, so maps and backups of earlier releases already have one. A disk records it
when it is first registered. The leader ignores a disk with another id, the storage server does not serve it, and `status` says
why. A disk of an earlier format has no record, and is refused if it holds groups and the map lacks it. The scan for orphans names
its file system, and deletes nothing before `metadata attach`.

**Test.** `test_disks_refuse_a_new_and_a_foreign_file_system`.

**Cost.** One record for each disk. A disk must be erased before it joins a new file system.

**During a restore,** a foreign disk that only an earlier release had served was accepted, because it looks like one that was added after the backup.
It is now refused until `metadata attach --adopt-disk` names it. Tests: `ForeignDiskOfAnEarlierReleaseStaysOutOfARestoredMap`, `AdoptedDiskWithDataJoinsOnlyARestoredMap`.

Opening a refused disk still writes a checkpoint, which changes none of its data.
