# OTHER55: `purge` removes no FIFO, socket or device (open)

- **Found by** a model reviewer, in the manual. A closed FIFO that meets all conditions stays, and `--unused-for` never matches it.
- **Cause.** The kernel opens these without a request to the mount, so the leader counts them as open.
- **Why it stays.** `purge` must keep open files, and removed an open FIFO in [LOSS11](loss11-purge.md). No fix was tried.
- **Test.** `test_purge_removes_closed_fifo`, expected to fail.
