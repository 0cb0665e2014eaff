# Late disks, blocking I/O and descriptor shortages

## Problem

Three reports had one cause: a resource that was unavailable at one moment was treated as unavailable for good, or was awaited on a thread
that had other duties.

| Report | Result at c1e1159 |
| --- | --- |
| udev holds a shared lock while the server starts | The disk stayed offline, and `status` said healthy |
| io_uring is denied and one flush takes 4 s | The flush ran on the shard's thread, so all its disks were declared down |
| A client has fewer descriptors than there are shards | Endless retries; with two free descriptors, an abort |

## Options

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| Where to retry an open | One thread for each disk, until it is open | The loop's four background threads: four hung disks would stop name resolution and MUNGE |
| Where to block without io_uring | Four threads for each disk | A heartbeat thread: the disks would look up while the shard serves nothing |
| Too few descriptors | Close the older half of the idle connections; `EMFILE` only if none can become free | Raising `RLIMIT_NOFILE` in the library, which breaks callers that use `select`. The `fairfs` program raises its own |

A connection leaves one descriptor free, because MUNGE needs one for the handshake that follows. All five cases of
`test_disk_access.py` fail on c1e1159. The speed of the thread pool was not measured.
