# Restoring a backup from before a migration

**Problem.** The backup's layouts name objects that have since dropped their data, and its map may lack the code table of the chunks that have it.

**Choice.** After `metadata attach` the leader lists every disk's chunks once (`RestoredChunks`), and reads one description of each base that it has not committed.
A file's audit then adopts bases for each segment that has a base or an eviction record (`BaseAuditor`), by the rules of [the protocol](migration-protocol.md).
Other files do not wait for the listing. A restore makes every code table unused, and the listing gives each set the disks that hold its chunks (`PlanTableAdoption`).
Until then no table is created, no attempt begins, no disk is removed and none learns which bases are live.

Asking the disks for each file was the alternative. Chunks are indexed by set and base, so that needs a second index, or one scan for each file.
The listing is soft state: a new leader repeats it, and adoption is idempotent.

| Case | Result | Why |
| --- | --- | --- |
| An eviction record names the base | Adopted, however few chunks answer | It was committed, and the disks may return |
| None does, and it overlaps nothing older | Not adopted, unless the objects lack data that they had at the backup, or a group's loss has followed it | They still have the data, or the record was lost with its group |
| None does, and it overlaps an older base | Adopted if it can be decoded | It may have replaced that one. If it was aborted, it is as good |
| A record's base is gone | A lost range | The file was truncated or deleted |
| The table or its later sets are missing | They get the disks that hold the chunks | A repair from stray chunks would copy all of the data |
| A set has other members than at the backup | The holders become its members | Reads work at once, and nothing is copied |
| The base has another code than its table | The file's audit stops | Its end would delete the chunks |
| The file was deleted, or a unit that has moved since the backup has later data | The base gives `EIO` in the lost range | Its bytes may be old |
| The objects are empty | The base is [retired](retirement.md) | The disks refuse every earlier client |

An eviction changes an object's digest, which would give every migrated file a new modification time and clear its set-id bits. So a base records the file's time, an object without
new extents counts as unchanged, and an adopted base with another time marks the file as changed. A file that had a writer when it migrated still gets a new time.

An adopted base does not know a later truncation. The size therefore covers its data, and the truncated part gives `EIO` like any other. Otherwise an append would find data past the end for ever.
A worker that replaces such a base lists the objects' holes and omits the data below them, or it would store zeros for that error. Lowering the base's end in the audit
needs no listing, but loses data if a unit has moved since the backup, because its former group can have an older hole.

A truncation also resets the data end of an evicted object. So an eviction record, like data, shows that the file was not deleted.

**Wrong at first:** the worker described its chunks with its own copy of the attempt, which lacked the map version and the time that the leader adds. Every adopted base then counted as
distrusted. The reply to `BeginAttemptRequest` is now the logged base.

The leader holds 24 bytes for each chunk that was written since the backup, and about 10 for each other base. Neither that nor the time of the listing has been measured at scale.
