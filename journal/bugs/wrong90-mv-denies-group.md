# WRONG90: fsspec's `mv` made directories that the destination's group could not enter

- **Found by** a model tester, in the unreleased fix of SEC10. Root's ancestor of mode 0755 was copied with mode 0705. One of mode 0711 with a user attribute failed the `mv`.
- **Cause.** If `fairfs_copy_permissions` could not set the group, it cleared the group's bits. It also required every user attribute to be readable.
- **Fix.** The new group gets the permissions that both the source's group and others had. Unreadable user attributes are omitted; the merge of an unreadable directory still fails first.
- **Test.** The tester's `permissions/fsspec_mv_denies_group_of_destination`, also with `--search-only`.
- **Cost.** One more listing of each directory that a merge creates.
