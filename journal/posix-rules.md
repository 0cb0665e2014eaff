# Access times, set-id bits, links and ACLs

## Problem

A purge with `find -atime +30 -delete` removed a file that had just been read. A user could hard-link another user's private
file. A group member's truncation of a mode 2775 file failed with `EPERM` after it had taken effect. The common cause: each rule
was left to the kernel, which skips it for FUSE or applies it only on a mount. The leader now applies them all.

## Access times

| Option | Cost | Result |
| --- | --- | --- |
| Update at open | None; an open writes the inode anyway | Wrong for an open without a read, and for a handle that stays open for weeks |
| Update at close | None | A purge sees the old time for as long as the file is open, and forever if the reader dies |
| A background request at the first read | One request for each handle that finds the time stale | Chosen |

These were compared by reasoning; only the last was built. The request is sent before the read's own and is idempotent, so it needs
no session, and 4,000 readers of one file cause one write. Directories keep their times (`nodiratime`): with `relatime`'s rule the
first listing after each create would be a commit and would revoke every cached listing.

## Set-id bits

The kernel's way is a `chmod` in the writer's name, attached to the truncation. Release 0.1.0 therefore let any writer clear the bits
with `chmod`, and still failed when its own truncation had cleared them first. Now the mount declares `FUSE_HANDLE_KILLPRIV`, and a
handle that saw the bits at its open has the leader clear them before its first write.

A wrong guess: setting `FUSE_CAP_HANDLE_KILLPRIV` changed nothing, and 4 of the 20 test cases still failed. libfuse 3.14 does not pass
that capability to the kernel, so the mount sets the flag in the reply to `FUSE_INIT` itself.

## ACLs

They are fields of the inode and not rows of the attribute table, so a path lookup reads no further record. One test applies 40
seeded sets of ACLs, umasks and modes to tmpfs and to a mount, and compares `getfacl` and five callers' access.

## pjdfstest

Release 0.1.0 refused device nodes, and their failures hide others in the same scripts. A device node now keeps its number in the size
field, because the stored attributes cannot grow. Of 8,798 checks, 15 then failed, all on opening a FIFO, which only the kernel's
`default_permissions` can check. With that option all 8,798 pass.

## Jobs without an owner

`fairfs job set ocean --weight 8` locked the job's users out. Charging them as `user.UID` would silently ignore the weight, and giving the
job to its first user would break a team's job. So every user may charge it until it has an owner; `system.*` and `user.*` stay reserved.
