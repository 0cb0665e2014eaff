# WRONG112: the position after an append omits other nodes' appends (open)

- **Found by** a model reviewer, in the manual. Two mounts append three bytes in turn. After the third record, its writer's position is 6 in place of 9. The data is right.
- **Cause.** `generic_write_checks_count` (fs/read_write.c) sets the position to the kernel's size before the mount gets the request, and `fuse_direct_write_iter` (fs/fuse/file.c) advances it by the count.
- **Why no fix is possible.** The reply to a write has no offset. Even an exact size at the start of the call is outdated if another node appends before the mount has the append lock.
- **Test.** `test_position_after_append_is_the_end_of_its_record`, expected to fail.
