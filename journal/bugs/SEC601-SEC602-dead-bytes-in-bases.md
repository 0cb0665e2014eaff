# SEC601, SEC602: dead bytes in bases were uncharged and readable

- **Found by** model testers. A user with a quota of 100 MiB filled 1,218 MiB by truncating migrated files (SEC601). After a truncation or an overwrite and a `chmod 644`, another user read
  the removed bytes with `ReadChunkRequest` (SEC602).
- **Cause.** A base is immutable. A truncation only lowered its end, and nothing encoded it again. A read capability covers all chunks of a file, because decoding needs the dead bytes.
- **Fix of SEC601.** The inode counts the bytes past its bases' ends, and so do its quotas. A truncation removes a base without remaining data, and logs a `RewriteRecord` if a quarter of one
  is dead. `BaseRewriter` makes a worker encode it again, under whichever leader. `fairfs migrate` frees any number of truncated bytes.
- **Failed fix of SEC602** (commits 0f38a9d2 and debdd339, undone). After a change that might admit readers, a new reader's open waited until the bases with dead bytes were rewritten and deleted.
  A model tester then blocked ordinary readers without a limit in five ways: too many holes, a changed layout, full disks, a down disk, and a limited job that took all slots. A directory's
  permissions and a returning disk also bypassed it. That is worse than a leak that needs a modified client.
- **Fix of SEC602.** No reader waits for a rewrite. An ordinary user's `ReadChunkRequest` needs a `BaseGrant`, which the leader adds to the views of a readable handle. It covers only bytes that were live
  while the user could read the file: a base that is fully retired and not truncated, all future bases, and for the owner all bases since the last `chown`. So no change of a mode, an ACL or a directory matters.
  For any other base the client sends `ReadLiveBytesRequest`. The server's worker gets the layout from the leader, asks the group what is overwritten, and reads or decodes the rest.
- **Order of the two reads.** The client asks the group after the server, because the group's written ranges only grow. In the other order, each write in between would force a retry.
- **Grants do not expire,** because a modified client can renew a capability for ever anyway.
- **Cost of SEC602.** A view has 32 more bytes for each grant, and a non-owner's view reads the leader's counters, so it may wait for one commit. Each chunk read checks one more signature.
  Data without a grant crosses the network twice, overwritten bytes are read twice, and a server needs the leader once for each segment and user. Such a reply is not scheduled on the link.
  Root's mount and administrators pay nothing. The inode has one more field. A `chown` under 0.4.0 is not recorded, so that owner gets a grant for older bases.
- **Tests.** `MigrationScenario.Truncat*`, `NextLeaderRewritesATruncatedBase`, `permissions/truncated_base_escapes_quota` and `migration/truncated_base_keeps_its_chunks`.
  For SEC602: `DeadBytesTest`, `LiveReadTest` and `permissions/reader_gets_removed_bytes_from_chunks`. That script's requests had become malformed when `RequestTag` grew, so it found nothing;
  now it first proves that they read a published file. `rename_of_sparse_file_blocks_readers` guards against the failed fix.
- **Cost of SEC601.** A field of the inode and one table. A base that an earlier release truncated is uncharged, and only `fairfs migrate` frees it.
