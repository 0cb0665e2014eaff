# Waiting for the kernel to apply a reply

## Problem

The kernel applies a reply in the thread that waited for it. After `setattr`, `link`, `create` and `mknod` it then sets the file's size whatever has happened since, and after
`unlink` it decrements the link count. The mount polled `/proc` every millisecond, and took a thread for finished once it slept, had run for 5 ms, or after 1.5 s.
A starved thread could still discard stores (LOSS60), and a computing one kept a link count too high (OTHER67).

## Decision

All these replies are applied under an inode's exclusive lock, and `fuse_reverse_inval_entry` takes the lock of its parent before it checks that this is a directory.
So a `FUSE_NOTIFY_INVAL_ENTRY` with the file as the parent returns only after the reply has been applied. `InodeLockTracker` sends one when something waits.

| Option | Why not |
| --- | --- |
| The notification alone | It also waits for the lock's next holder, whose `setattr` or write may wait for the caller. So a request whose sender holds the lock ends the wait too |
| A notification after every such reply | One more call of the agent for each `chmod` and `create`. The thread's next request usually proves as much |
| The agent's `chown(-1, -1)` | It needs a path to the mount, and runs a permission check |

Reads, writes and releases do not count as the thread's next request, because the kernel can queue them in the background.

The order of those two statements is no interface, so a mount tests it at its start (`kernel_traits.cc`), and fails if the notification does not wait. It waits on 6.1.197 and 7.3.

## What still reads `/proc`

The lock's next holder may wait for a page before it sends a request, and that page's read may wait for the size. So the wait for a size also ends once the reply's thread has slept or has run for 5 ms.
A thread outside the mount's PID namespace has no readable state, so its wait ends after 1.5 s at the latest. Replies to `getattr`, `lookup` and `read` are applied under no lock, and those to writes
under a shared one, so `ReplyTracker` still polls for them.
