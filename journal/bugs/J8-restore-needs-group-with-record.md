# J8: a restore loses a base whose last eviction record was lost with its group

**Found by** its authors, as a suspicion; `ExpiryTest.KnownIssueRestoreNeedsTheGroupThatKeepsTheRecord` reproduces it. Open.

**Symptom.** A file migrates after the backup, and its other records expire. Both disks of the group with the last record are lost, and so is the metadata. The restored file gives `EIO`, although its chunks were intact.

**Why it stays.** The audit could adopt any decodable base whose objects are missing. But only the lost metadata knew whether that base had been reopened, and only the lost group had the overwrites. The disks
are in the same state with and without them, so adoption would trade an error for bytes that may be old.
