# SHARE603, SHARE605: migration served whoever came first (fixed)

- **Found by** model testers. Limited jobs took all slots or all memory of the workers, and one open sparse file all candidates, so other jobs' files did not migrate (SHARE603).
  A limited job's migration had many seconds of the limit in flight, and its 4 KiB writes waited up to 9 s (SHARE605).
- **Cause.** Each resource had a fixed bound for one job and a total that a few jobs could reach. Nothing related the bytes in flight to the job's rate.
- **Slots and memory.** `JobAllocator` lets a job hold four fifths of what the others leave, and a reserve gives each new job its first slot or row. A batch is at most half of the job's share.
- **Candidates.** A nearly full table evicts from the job with the most, first what is not due. The scan continues at a tenth of its rate. Jobs divide each request for descriptions equally.
- **Rewrites.** The leader's 64 concurrent rewrites of truncated bases had the same mistake. Now each job has 64, which take that job's slots on the workers.
- **Limits.** The leader divides a job's limit among the servers that migrate for it. `MigrationPacer` uses 90% of that part, and slows down so that 0.5 s of it is in flight.
  A priority in the disks' queues was not tried: it needs a field in every request, and changes to the lead on a limit and to the estimate of the bytes in flight.
- **Cost.** A limited job's migration is at least 10% slower. In the simulator, beside the job's own small writes, it took 40 s for 28 s of the limit, and those waited at most 0.8 s. A migrating server sends the leader two more requests a second. Several jobs together hold 640 MiB instead of 768, in shorter batches.
- **Not covered.** A job without a limit is not paced, however small its share. Beyond about 20 slow jobs on one server, the next waits for one row of another.
- **Tests.** `MigrationShareTest`, `JobAllocatorTest`, `MigrationBudgetTest`, and the scripts of both ids.
