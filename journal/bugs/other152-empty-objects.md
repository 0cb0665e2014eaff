# OTHER152: a truncation leaves empty objects

- **Found by** a model tester. Sixty sparse files with 19 KB of data, rewritten in a loop, filled five disks of 256 MiB.
- **Cause.** A truncation of a file with handles creates an object in each group of each segment, to hold the new generation. It stays until the file is deleted,
  and the next layout of that segment may choose other groups. Twenty emptied files of 78 segments keep 16 MB.
- **No fix was tried.** The object fences writers with an old layout, so it can go only under a floor of its group, as in the [migration protocol](../migration-protocol.md).
- **Test.** `storage/truncation_leaves_empty_objects`, expected to fail.
