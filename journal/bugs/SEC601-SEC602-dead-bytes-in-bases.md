# SEC601, SEC602: dead bytes in bases were uncharged and readable

- **Found by** model testers. A user with a quota of 100 MiB filled 1,218 MiB by truncating migrated files (SEC601). After a truncation or an overwrite and a `chmod 644`, another user read
  the removed bytes with `ReadChunkRequest` (SEC602).
- **Cause.** A base is immutable. A truncation only lowered its end, and nothing encoded it again. A read capability covers all chunks of a file, because decoding needs the dead bytes.
- **Fix of SEC601.** The inode counts the bytes past its bases' ends, and so do its quotas. A truncation removes a base without remaining data, and logs a `RewriteRecord` if a quarter of one
  is dead. `BaseRewriter` makes a worker encode it again, under whichever leader. `fairfs migrate` frees any number of truncated bytes.
- **Failed fix of SEC602** (commits 0f38a9d2 and debdd339, undone). After a change that might admit readers, a new reader's open waited until the bases with dead bytes were rewritten and deleted.
  A model tester then blocked ordinary readers without a limit in five ways: too many holes, a changed layout, full disks, a down disk, and a limited job that took all slots. A directory's
  permissions and a returning disk also bypassed it. That is worse than a leak that needs a modified client. A fix must restrict the capability to live ranges, and decode on the servers.
- **Tests.** `MigrationScenario.Truncat*`, `NextLeaderRewritesATruncatedBase`, `permissions/truncated_base_escapes_quota` and `migration/truncated_base_keeps_its_chunks`.
  `permissions/reader_gets_removed_bytes_from_chunks` is an expected failure, and `rename_of_sparse_file_blocks_readers` guards against the failed fix.
- **Cost.** A field of the inode and one table. A base that an earlier release truncated is uncharged, and only `fairfs migrate` frees it.
