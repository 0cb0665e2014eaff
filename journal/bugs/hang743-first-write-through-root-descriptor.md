# HANG743: without a leader, a user's first write through root's descriptor waits (narrowed)

- **Found by** a model tester, in a review of the fix of [SEC11](sec11-inherited-descriptor-keeps-set-id.md). Root opens a file and calls `setuid`. With the metadata servers paused, an overwrite still waited after 15 s.
- **Cause.** The mount reports that user to the leader before the write whatever the mode, because another node may have set a set-id bit.
- **Rejected.** Continuing whenever the last known mode has no such bit. That mode can be old, and the late report is lost if the mount dies, which would leave a user's data in a set-uid program.
- **Fix.** If a `chmod` sets such a bit while another client has the file open for writing, the leader sends all mounts the notice that it sends for a new owner.
  A mount that has stayed in one lease epoch since before the open, without such a notice, therefore knows that there is no bit. Once the storage servers show that the cluster has had no leader since before its leases ended, the write continues and the report stays pending.
  The time of the last notice is kept for the whole mount, because a notice can overtake the reply to the open.
- **Still open** (`--remount`). After a restart, a new lease epoch or such a notice for any file, the first write through an older descriptor waits. Reading the mode of each such file again in each epoch would end that, at one request for each after a failover. It was not tried.
- **Test.** `mount/overwrite_through_root_descriptor_waits_for_leader`. It is manual, because a stall of the machine can end the lease epoch. With `--late-mode` the write must wait. The notice has no test in the simulator.
- **Cost.** Such a `chmod` waits for every mount, and so up to 2.6 s for a paused one.
