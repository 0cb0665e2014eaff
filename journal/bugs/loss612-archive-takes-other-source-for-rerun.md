# LOSS612: `--archive` took any source with the same base name for a rerun

- **Found by** a model tester. `put -r --archive run-2/output /saved` overwrote the copy of `run-1/output`, and exited with 0. So did `get`.
- **Cause.** The marker on the top directory held only the base name.
- **Fix.** It holds the absolute path, with symlinks resolved. If only the base name matches, the command refuses and names `SOURCE/.`. Copying into the directory would nest the parts of hosts that mount the source elsewhere.
- **Test.** `test_archive_takes_other_source_for_rerun.py`, `test_archive_marker_merges_other_source.py`, and `test_other_source_with_the_same_name_is_refused_and_a_rerun_is_not`.
- **Cost.** A rerun onto a copy of an earlier version, or from another mount path, needs `SOURCE/.`. So does one from another host, unless the source is on a network file system of a listed type with the same mount source.
- **Missed at first.** The first fix left symlinks unresolved, so `latest/out` overwrote the copy after `latest` had been changed (`test_archive_follows_repointed_symlink.py`).
- **Missed next.** The same path on another host or cluster counted as a rerun, and a repointed symlink as the last component was nested without a marker, and then overwritten.
  The marker now also holds the argument's last component and the origin: the id of the fairfs file system, the mount source of a network file system, or else the host name, with the directory's path inside its file system.
  Tests: `test_archive_takes_same_path_elsewhere_for_rerun.py`, `test_archive_overwrites_nested_copy_of_symlink.py`, and `test_hosts_that_mount_one_network_file_system_update_the_same_copy` for `--part`.
- **Missed last.** Another local disk at the same mount point counted as a rerun (`test_archive_takes_other_local_disk_for_rerun.py`). A local origin now includes the file system's UUID, from
  `FS_IOC_GETFSUUID` or `/dev/disk/by-uuid`, or else `f_fsid`. A rerun needs `SOURCE/.` if that value changes, as for a new tmpfs, or if a new kernel first provides the UUID.
- **Rejected.** The host name alone refuses the parts of a shared source. The inode number is equal on cloned hosts, and refuses a rerun after the source directory was created again.
- **Limit.** File systems with one host name and id (clones, or an `f_fsid` from a reused device number), or network file systems with one mount source, count as one. A copy into an existing directory merges by name, as with `cp`.
