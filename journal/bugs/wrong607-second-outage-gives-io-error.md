# WRONG607: a second short outage gave `EIO` for intact migrated data

Four model testers found it. The client took a disk for lost 30 s after a failing read had first seen it down, and kept that time through the healthy interval between two outages.

**Fix.** The timer is removed, because no length of outage shows that chunks are lost. A read gives `EIO` only if each needed disk has answered that it lacks the block, or `disk accept-loss` has named it.
That command sets `DiskInfo::is_given_up`, since a member without a replacement keeps its disk. The flag ends when the disk returns.

**Tests.** `BaseReadTest.ReadWaitsInEachOutageOfTooManyMembers`, and the four scripts. `ThirdLossGivesAnErrorAndNoWrongBytes` expected `EIO` from the timer. It now expects a timeout, and `EIO` after the accepted loss.

**Cost.** With more than m disks of a stripe destroyed, reads wait until their timeout or the command, as they do for a group without copies.
