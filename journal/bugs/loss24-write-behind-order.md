# LOSS24: write-behind reordered the writes of two nodes

**Found by** a model tester. With `FAIRFS_WRITE_BEHIND` and ranks on two mounts, 23 to 48% of a parallel HDF5 checkpoint was the fill value,
in 30 of 30 runs, and the writer exited with 0.

**Cause.** HDF5 writes the fill values, passes a barrier, and then other ranks write the data. The fill values were still in one mount's
buffer, and landed on top. A mount buffered whether or not other clients wrote the file.

**Fix.** A mount buffers only under a *buffer grant*, which the leader gives with an open if no other client has the file open for writing.

- The grant is in the inode, so it outlasts an election. A lease would end after 2.2 s, although the writes that it covers have returned.
- The leader blocks another client's writable open or truncation, also an old client's, and sends a notice. The mount stops buffering,
  flushes, and releases the grant. If it is silent, the block ends with its session.
- A mount may return after that with writes in its buffer or its sockets. So each piece is a conditional write: the mount asks the storage
  server for its next version, checks that the leader has confirmed the grant in the last 16 s, and the server refuses the piece if the range
  has a later version. After an expiry the leader confirms the grant again unless another writer has come; otherwise the writes give `EIO`.

A first version resumed the blocked open from the commit observer, which sees no inodes, so each such open took 1.5 s.

The library's `write_behind_bytes` is unchanged: its caller chooses it in code, and `Sync` orders the writes.

**Tests.** `BufferGrantTest`, and `test_open_on_another_mount_waits_for_buffered_data`.

**Cost.**

- A file that is written from several nodes gets no write-behind. [`rows-write-behind`](../../journal/earlier-measurements.md#restarts-without-migration-mpi-programs-and-scans) fell to a twelfth of its rate.
- If a buffering node dies, other nodes wait 20 s to open its files for writing, in place of 2.64 s.
- Each buffered piece takes one more round trip. No change was measurable on a loaded machine with four servers: `dd` of 400 MiB had 233 to
  238 MiB/s before and 220 to 244 after on modelled disks, and 609 to 706 before and 627 to 741 after on files (three runs each).
- `Inode`, `HandleRecord`, `OpenRequest` and `OpenReply` have new fields, and `SetBufferingRequest` is new. A new mount buffers nothing under an old
  leader, and an old mount buffers without a grant until it is upgraded.
