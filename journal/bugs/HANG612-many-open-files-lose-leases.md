# HANG612: a mount with many open files keeps losing its leases

**Found by** a model tester. With 30,000 open files, one election ended the mount's leases every 4 to 5 s, and calls waited up to 34 s.

**Cause.** After an expiry, all files asked for their leases within 0.6 s. Each grant starts a size query and probes, and a queued probe is repeated. That work delayed the next poll past the lease.

**Fix.** At most 32 files at a time take a lease for which no call waits.

**Test.** `mount/election_stalls_mount_with_many_open_files`.

**Cost.** Idle files get their exact sizes back one after another.
