# OTHER8: cp over a program that runs on another node succeeds

**Found by** a model tester. The program crashed; on one node, `cp` gives `ETXTBSY`.

**Cause.** The leader uses `is_for_execution` only for the permission check.

**Fix.** Before a mount opens a file with an execute bit for writing, or truncates it, the leader asks the other mounts that have a lease on it. Each first reads
the kernel's queued releases, as in WRONG8, so a program that has ended does not count. If one has a handle for execution, the call gives `ETXTBSY`.

**Test.** `test_running_program_cannot_be_written_on_other_mount` in `tests/integration/test_mount_namespace.py`.

**The other order.** An `exec` of a file that has writers likewise asks the clients with a write lease, and gives `ETXTBSY` if one still has it open for writing
(`test_program_that_another_mount_is_writing_cannot_start`).

**The library** knows only a path. The leader refuses its first open for writing or truncation of an executable file that has a reader. It then asks as a mount does,
and repeats the request or fails with `kWouldBlock` (`test_library_cannot_write_running_program`). That takes three more requests.

**Cost.** One more request for such an open, and a notice to each of those mounts if the file has a reader. The same for an `exec`, unless the cached inode has no writer. Not measured.

**Overlapping calls.** The check preceded the open, so an `exec` and an open for writing could both succeed. A mount now repeats it after the open.
Both calls can fail (`test_start_and_open_for_writing_exclude_each_other`). That costs one more request.

The library now opens a writable handle after its check, repeats the check, and keeps that handle until its own request has ended. That costs three more requests.
Tests: `ProgramTest` and `test_start_and_truncation_exclude_each_other`.

**Still open.** A mount's `truncate` by path checks only beforehand (the `mount` case of that test, expected to fail). The library's fix does not carry over, because a mount
reports only the kernel's handles as writers. A client without a lease is not asked, as for about a second after an election.
