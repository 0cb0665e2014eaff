# WRONG609: a short stall gives a size of 2^62

**Found by** CI, once, in `test_size_follows_other_writer[False-1-get_cached_size]`. A model tester repeated it by stopping the
leader for 0.55 s, or all storage servers for 1 s, before an open beside another mount's writer.

**Cause.** The leader refuses the contents lease until two heartbeats have confirmed its contact with the storage servers. The mount took
every refusal as final, made the size unbounded and answered the open. Reading the code gave three more paths:

- An open did not ask for the lease during a registration or after one failed poll.
- A new leader refuses while a writer may be unknown.
- A probe that failed after a file's last close set the unbounded size under the next open.

A loop of the test's steps under stalls showed a fifth: after a stall of 0.9 s the leader took itself for isolated, and ended the epochs of all mounts that share a file with a writer.

**Fix.** An isolated leader ends only the epochs whose leases `GetLeaseLimit` has not bounded already. It marks a refusal as transient, unless the storage servers have been silent for longer than a lease. An open
waits for the registration and repeats such a request, for up to 5 s. The last close discards the results of running probes.

**Tests.** `StallTest` in `tests/mount_model`, and `mount/leader_stall_gives_unbounded_size`. The probe's race has no test.

**Cost.** Such an open takes up to 0.4 s longer after a short stall, and up to 2.64 s after an election.

**Unchanged.** The size is still unbounded after a lost lease, and after a size query of 1.5 s, for which other nodes' writes wait.
