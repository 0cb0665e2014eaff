# WRONG46: sendfile gave EIO after a finished truncation

Found by a model tester.

**How it showed.** One thread wrote 2,000 bytes, truncated the file to 1,000 and called `sendfile` or `copy_file_range`. That gave `EIO`
if another node had eight writers or was appending.

**Cause.** A fix of WRONG3 fails a splice of the last page while the reply to a write may still raise the kernel's size. The mount kept the
end of such replies through a local truncation, and took a former writer that waited for its own page read for one that was still writing.

**Fix.** A local truncation clears that end, because it holds the inode's lock. A thread's page read or `stat` shows that its write has returned.

**Tests.** `test_sendfile_succeeds_after_finished_truncation`, `test_sendfile_succeeds_after_truncation_beside_blocked_writer`.

After another client's truncation, a former writer that waited uninterruptibly for something else still counted as writing. The mount now
reads its system call, and counts it only if that can write this file or waits for a page. The `remote` case of the second test shows it.

**Cost.** Up to three more files of /proc for such a thread.

**Limit.** A thread that the mount may not trace, that waits for any page, or that is in a splice, `fallocate` or asynchronous call cannot be told
from one that is still writing. For 1.5 s, WRONG3 then applies to it.

**Failed attempts.** None.
