# OTHER8: cp over a program that runs on another node succeeds

**Found by** a model tester. The program crashed; on one node, `cp` gives `ETXTBSY`.

**Cause.** The leader uses `is_for_execution` only for the permission check.

**Fix.** Before a mount opens a file with an execute bit for writing, or truncates it, the leader asks the other mounts that have a lease on it. Each first reads
the kernel's queued releases, as in WRONG8, so a program that has ended does not count. If one has a handle for execution, the call gives `ETXTBSY`.

**Test.** `test_running_program_cannot_be_written_on_other_mount` in `tests/integration/test_mount_namespace.py`.

**Cost.** One more request for such an open, and a notice to each of those mounts if the file has a reader. An `exec` costs nothing more. Not measured.

**Still open.** The library and `fairfs cp` do not ask. A program can start while another node has it open for writing. A mount without a lease is not asked, as for about a second after an election.
