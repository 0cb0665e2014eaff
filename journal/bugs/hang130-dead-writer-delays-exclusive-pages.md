# HANG130: a dead writer delays page reads through a writable descriptor by 20 s (open)

- **Symptom.** A node with an idle writable descriptor is killed. A load from a read-only mapping of an `O_RDWR` descriptor on another node takes 20.5 s. In 0.3.0 it took 2.4 s.
  A library process that exits without closing the file has the same effect. `pwrite` and `pread` on the waiting mounts then also took 20 s.
- **Cause.** Such a page can become dirty without a request, so it needs [exclusive access](../page-leases.md). The leader cannot tell a dead writer from one that is
  cut off from it, and that one repeats its writes in flight until its session may have expired. A write that lands under a dirty page is LOSS47.
- **Why it stays.** A fence by age would give each attempt the rest of the writer's lease as `WriteRequest::max_age`, and make each retry acquire the right again. That changes every write
  of every client, also during an outage of the leader and behind a job's limit. It was not tried.
- **Test.** `KnownIssueDeadWriterDelaysExclusivePageReadUntilItsSessionExpires`.
