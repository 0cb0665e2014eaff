# SEC601, SEC602: dead bytes in bases were uncharged and readable

- **Found by** model testers. A user with a quota of 100 MiB filled 1,218 MiB by truncating migrated files (SEC601). After a truncation or an overwrite and a `chmod 644`, another user read
  the removed bytes with `ReadChunkRequest` (SEC602).
- **Cause.** A base is immutable. A truncation only lowered its end, and nothing encoded it again. A read capability covers all chunks of a file, because decoding needs the dead bytes.
- **Fix of SEC601.** The inode counts the bytes past its bases' ends, and so do its quotas. A truncation removes a base without remaining data, and logs a `RewriteRecord` if a quarter of one
  is dead. `BaseRewriter` makes a worker encode it again, under whichever leader. `fairfs migrate` frees any number of truncated bytes.
- **Fix of SEC602.** A change of mode, owner or ACL that may admit readers, or a link or rename into another directory, records the last base id in the inode, if a base may have dead bytes or an attempt is unfinished. Until those bases are
  replaced and their chunks deleted, only root, the previous owner and trusted peers get a new read capability.
- **Tests.** `MigrationScenario.Truncat*`, `NextLeaderRewritesATruncatedBase`, `NameInAnotherDirectoryExposesNoDeadBytes` and `NewReader*`; `permissions/test_truncated_base_escapes_quota.py`,
  `migration/test_truncated_base_keeps_its_chunks.py` and `permissions/test_reader_gets_removed_bytes_from_chunks.py`.
- **Cost.** Two fields of the inode, one table, and a scan of the file's attempts in such a change. The new reader waits for the encoding, for up to 10 minutes for a disk with old chunks
  that is down, and for as long as the base cannot be replaced: without space, with a group offline, with doubtful units, or with too many holes.
- **What remains.** Access that is gained by a directory's permissions or move, or by a group membership, does not wait, because those touch no record of the file. Making every
  other user's open wait would encode a base again for each open of a file that is being overwritten. A base that an earlier release truncated is uncharged, and only `fairfs migrate` frees it.
