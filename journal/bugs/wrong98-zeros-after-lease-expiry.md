# WRONG98: `sendfile` returned zeros past the end of a file during a lease expiry

- **Found by** a model developer, beside two mounts that stored into a file and truncated it ([HANG29](hang29-truncations-beside-dirty-pages.md)). Three runs of 60 s had 50 to 4,606 wrong counts.
- **Cause.** The agent drops the pages, and then makes the kernel's size unbounded. But the reply to a lookup or a `setattr` already had that size, so a splice read the whole last page.
- **Failed attempt.** Until the agent has finished, the kernel discards the attributes of a lookup of a file with pages, and the reply to a `setattr` waits for up to 1.5 s. The same runs had 0, 0 and 2 wrong counts.
  A model tester showed that this wait caused [LOSS89](loss89-expiry-undoes-truncation.md) with no fault, so the change was undone.
- **Fix, in part.** While the last page may be present, replies keep the old size, and the kernel discards those of lookups. The mount sets the unbounded size again once it has dropped the pages.
- **Test.** `test_reply_during_lease_expiry_exposes_no_zeros_of_last_page`.
- **Still open.** The last page can outlast the exact size if it is dirty and its write-back waits (`test_sendfile_ends_at_size_if_lease_expires_with_dirty_last_page`, expected to fail).
  The agent's lock on it stops only page faults: `filemap_get_pages` (mm/filemap.c, Linux 6.12.124) takes an up-to-date page without its lock. With the old size, a splice would instead
  give a false end of file, and failing the write-back would lose the stores. From the code, the reply to a `link` or `create`, which holds a directory's lock and so does not wait, can do the same. The two remaining counts were not traced.
