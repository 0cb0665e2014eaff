# SHARE602: a create with `O_TRUNC` waits for all write-behind data

**Found by** a model tester. Creating an empty file took 12 to 15 s beside another job's write-behind streams.

**Cause.** A path does not tell which file it names, so each truncation waited for the buffers of all files. The mount's creates and its truncations by file id took that path too.

**Fix.** A truncation by file id waits only for that file. While data is buffered, a create with truncation first tries an exclusive create, which waits for nothing.

**Test.** `mount/create_waits_for_write_behind_of_other_job`.

**Cost.** One more request if the file exists and data is buffered.

**Open.** The library's truncation of an existing file by path still waits for all of that client's buffers.
