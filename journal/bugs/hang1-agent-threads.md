# HANG1: the mount's agent started threads without a bound

**Found by** a model tester. A partition of 6 s of a mount with 15,000 open files used up a machine's process ids, and metadata servers then
aborted with `std::system_error`.

**Cause.** The agent started a thread for each command. When the leases return, each open file sends a size probe, and repeats it after
0.5 ms, 1 ms and so on while the mount is busy with the others. With 900 open files, the agent had 4,833 threads. The metadata leader
started a thread for each placement plan, and did not handle a refusal.

**Fix.** Lookups, invalidations and the work of an expiry each have a `CommandQueue` with 64 threads; the same case now has 65 threads. A call may wait
for a later one, so a queue in which no call ends grows to 512, and a file's next probe goes first. Waiting probes of one file share a lookup. If the system
refuses a thread, the command waits. The threads that lock dirty pages keep their limit of 6,000, which now also covers each file's first one.
Without a thread, the leader computes its plan itself, the agent's shutdown serves the device itself, and a client that is released in a completion stays connected.

**Tests.** `CommandQueueTest` and `test_agent_has_bounded_threads_when_leases_return`. The case with 15,000 files was not run again, and the
paths for a refused thread have no test.

**Cost.** Commands queue while 64 others wait. Not measured.
