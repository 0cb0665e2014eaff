# SHARE602: a create with `O_TRUNC` waits for all write-behind data

**Found by** a model tester. Creating an empty file took 12 to 15 s beside another job's write-behind streams.

**Cause.** A path does not tell which file it names, so each truncation waited for the buffers of all files. The mount's creates and its truncations by file id took that path too.

**Fix.** A truncation by file id waits only for that file. While data is buffered, a create with truncation first tries an exclusive create, which waits for nothing.
A truncation by path then looks the file up, waits for that file alone, and names it by id, because a rename could give the path to a file with buffered writes.

**Test.** `mount/create_waits_for_write_behind_of_other_job`, `clients/truncating_open_waits_for_other_files` and `TruncationByPathDoesNotWaitForOtherFiles`.

**Cost.** Up to two more requests if the file exists and data is buffered.

**Limit.** A truncating create still waits for all buffers if the lookup finds nothing although the name exists, as for a dangling symlink.
So does a truncation by a relative path that is refused by id, as below a directory that the caller may not search.
