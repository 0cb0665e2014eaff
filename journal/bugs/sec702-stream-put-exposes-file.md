# SEC702: `put` of a stream exposed the file that it replaced

- **Found by** a model tester. Members of the caller's primary group could read the new contents of a 0640 file of another group, and of a 0600 file with an ACL.
- **Cause.** The copy got the mode, but neither the group nor the ACL, so the ACL's mask became the group's permission.
- **Fix.** The temporary file starts private, and gets all three before any data, from `CopyAccessRights`, which `fairfs_copy_permissions` shares. A failed query of the old file is now an error; it used to give mode 0644.
- **Test.** `test_stream_put_exposes_replaced_file.py` and `test_put_of_stream_keeps_group_and_acl`.
- **Cost.** Four or five more metadata requests.
- **Missed at first.** `put /dev/stdin /private < FILE` chose by the file type, and gave the copy the mode of FILE. A path that names a descriptor is now a stream if it replaces a file (`test_redirected_put_exposes_replaced_file.py`).
