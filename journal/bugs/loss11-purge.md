# LOSS11: purge removed entries in use

Found by a model tester.

**How it showed.** `purge --unmodified-for 30d` removed a file that a killed writer had just written. An open FIFO, and
a symlink that a mount followed every second, were removed as unused. `--min-size 0` removed symlinks.

**Cause.** The loss of a writer set only the change time. The kernel opens a FIFO without any request. A mount served a
symlink from its cache for ever, and only a request updates the access time. The filter took a size bound of 0 for no
condition.

**Fix.** The loss of a writer also sets the modification time. FIFOs, sockets and devices count as open. A mount asks
the leader for a symlink whose access time is a day old. Any size option selects regular files.

**Test.** `metadata/purge_removes_freshly_written_file`, `purge_removes_entries_in_use` and
`purge_min_size_0_removes_symlinks` in tests/finds.

**Cost.** `purge` never removes a FIFO, a socket or a device. A file that was open for writing when its client's session
expired counts as modified, even if nothing was written.

**Failed attempts.** None.
