# Restarting a mount

## Problem

Replacing the mount's program needed an unmount, so every job on the node lost its descriptors. The kernel's connection lasts as long as
any process has the device open, and node ids are file ids. What a new process lacks is the state behind each file handle.

## A planned restart

| Option | Result |
| --- | --- |
| A new session that opens each file again | Rejected. Unlinked files and locks belong to the old session, and permissions may have changed since the open. |
| A second process that receives the device over a socket | Rejected. The pid would change under a service manager, and nothing is gained: only one process can continue the session. |
| `FUSE_NOTIFY_RESEND` for the running requests | Rejected. It needs Linux 6.9, and a repeated append, `mkdir` or `rename` takes effect twice. |
| Hold new requests, finish the running ones, and `exec` | Chosen. |

The requests that are held are passed on as bytes, and the inherited descriptor can answer them. Three kinds of work do not end by themselves:

- **A wait for a lock** is interrupted inside the mount. Its `EINTR` is withheld, and the request is held like a new one.
- **The agent's calls** wait for lookups, page reads and write-backs, so those pass while the agent has a call running.
- **A write to servers that are down.** After 10 s the restart is refused and the held requests are served.

The new program treats the restart as an expiry of its leases, and registers only after that. So no cache is passed on, only the original
pages, without which a dirty page would be written back whole. The command names no program: a confined root in a container with the mount
could otherwise run anything on the host.

The longest write of a program during a restart, in three runs each on a loaded 8-core virtual machine with an -O1 build:

| Other files open for writing | ms |
| --- | --- |
| 1 | 144 to 197 |
| 2,000 | 1,841 to 4,068 |

Each open file acquires its leases and its size again, which is the probable cause of the second row.

## A crash

A crash still ends the mount. The agent survives it and could start a new process, but that could not give right answers with what the kernel keeps:

| Lost with the process | Why it cannot be rebuilt | Effect of continuing |
| --- | --- | --- |
| Which running requests have taken effect | The kernel can resend them (Linux 6.9), but the servers know a request by the client's sequence number, which was in the process | An append twice; `EEXIST` or `ENOENT` for a call that succeeded |
| The originals of dirty pages | The kernel has only the changed page, and the servers may have newer bytes | Another client's bytes overwritten, or the program's changes dropped |
| Write-behind data | `write` has returned, and the kernel has no copy | Lost writes; every such descriptor would have to fail |
| The session's next sequence number, handles and lock owners | The leader can list the last two, but not the kernel's handle numbers | Locks and unlinked files lost after 20 s |

None of this is impossible. It needs all four in shared memory, updated before each request is sent, which puts a second copy of the client's
write state on the data path. A restart that only reopens files would serve readers, but would make the first three rows silent. I built neither.
