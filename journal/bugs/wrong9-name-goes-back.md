# WRONG9: a mount showed an older name than another client had seen

**Found by** two model testers, after a leader was killed and through `fairfs find`.

**Cause.** A new leader delayed only mutations until the earlier leader's leases had ended, so lookups showed changes that a holder had missed. Scans were missing
from the requests that wait for an inode's notices.

**Fix.** Lookups, listings, scans and usage queries wait for both.

**Tests.** `ChangeIsHiddenWhileAHolderMayServeTheOldName`.

**Cost.** After an election those requests wait until every mount has emptied its caches, at most 2.64 s; not measured.
