# WRONG618: an unlock leaves the guarded file's data buffered

**Found by** a model tester. The next holder of a lock file saw 6 to 9 of the 32 MiB that had been written to another file with write-behind.

**Cause.** `OpenFile::SetLock` waited only for the buffer of the locked file.

**Fix.** It also waits, concurrently, for the buffers and announcements of all files that the lock's user has open for writing through that client.

**Test.** `mount/unlock_leaves_other_file_buffered`.

**Cost.** The release of a lock waits for its user's write-behind data on the node. See SHARE701.
