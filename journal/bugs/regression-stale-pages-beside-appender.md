# Regression: `sendfile` returned old data beside an appender

- **Found by** a model tester, in the unreleased fix of LOSS8. After a lease expiry, a new descriptor got old data or zeros.
- **Cause.** The agent does not watch a file whose descriptors only append, so the expiry left its pages. The next open then had `FOPEN_KEEP_CACHE`.
- **Fix.** An open keeps the pages only if the file has been watched since they were read.
- **Test.** `test_open_beside_appender_drops_pages_from_before_expiry` in `test_mount_data_races.py`.
- **Cost.** Those pages are read again, as in the last release.
