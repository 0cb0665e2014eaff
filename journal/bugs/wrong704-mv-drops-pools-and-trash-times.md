# WRONG704: fsspec's `mv` into a project dropped pools and trash times

- **Found by** a model tester. The directory is created anew there, and a file that was then removed from it could not be restored.
- **Cause.** `fairfs_copy_permissions` copied only `Layout`, which has neither.
- **Fix.** It copies the pool choices and the directory's own trash times, which `GetTrashPolicyRequest::omits_inherited` returns. For a caller other than root, the retention is at most 30 days.
- **Test.** `test_fsspec_mv_drops_pools_and_trash_times.py`.
- **Cost.** A field in that request, and up to six more metadata requests for each directory.
