# WRONG602: `put --archive` linked a new file to the copy of a removed one

- **Found by** a model tester. ext4 reused an inode number during the import, and bob's file got alice's data and owner.
- **Cause.** Groups of hard links were keyed by device and inode number alone, and held no descriptor.
- **Fix.** The key includes a hash of the birth time (or else the change time), type, owner, size and modification time. A file handle would be exact, but NFS and FUSE may give one inode several.
- **Test.** `test_archive_links_file_to_copy_of_removed_file.py`. It now uses an ext4 image of its own and a file that the copy has closed, because one run got no reused number.
- **Cost.** One `statx` for each name of a file with several. A file that changes between the visits of two names gets two copies, until a rerun links them.

**The script failed once in three rounds.** It read the descriptors of the running copy, and one closed after the listing. It now skips such a descriptor.
