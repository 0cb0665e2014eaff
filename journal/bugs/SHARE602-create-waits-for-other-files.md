# SHARE602: a create with `O_TRUNC` waits for all write-behind data

**Found by** a model tester. Creating an empty file took 12 to 15 s beside another job's write-behind streams.

**Cause.** A path does not tell which file it names, so each truncation waited for the buffers of all files. The mount's creates and its truncations by file id took that path too.

**Fix.** A truncation by file id waits only for that file. While data is buffered, a create with truncation first tries an exclusive create, which waits for nothing.
A truncation by path then looks the file up, and waits for that file alone. Its request has the path and the id as `expected_file`. If a rename has given the path to another file, the leader refuses, and the client starts again.

**Failed attempt.** A truncation by id alone [emptied a renamed file](loss742-truncating-open-empties-renamed-file.md).

**Test.** `mount/create_waits_for_write_behind_of_other_job`, `clients/truncating_open_waits_for_other_files`, `TruncationByPathDoesNotWaitForOtherFiles` and `TruncatingOpenOfADanglingSymlinkDoesNotWaitForOtherFiles`.

**Cost.** Up to two more requests if the file exists and data is buffered, and a field in two requests of wire format 5.
