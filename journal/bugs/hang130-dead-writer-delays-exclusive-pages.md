# HANG130: a dead writer delays page reads through a writable descriptor by 20 s

- **Symptom.** A node with an idle writable descriptor is killed. A load from a read-only mapping of an `O_RDWR` descriptor on another node takes 20.5 s. In 0.3.0 it took 2.4 s.
  A library process that exits without closing the file has the same effect. `pwrite` and `pread` on the waiting mounts then also took 20 s.
- **Cause.** Such a page can become dirty without a request, so it needs [exclusive access](../page-leases.md). The leader cannot tell a dead writer from one that is
  cut off from it, and that one repeats its writes in flight until its session may have expired. A write that lands under a dirty page is LOSS47.
- **Fix.** The leader lists such a writer and the file in its heartbeat replies, and the shards refuse those writes. A shard confirms once it has answered every write that it had accepted before.
  When all have, the exclusive lease is granted. A refused writer asks for the right to write, whose grant ends the fence. Before, the retry of a writer that had returned could land under a dirty page.
- **Tests.** `DeadWriterDelaysExclusivePageReadOnlyUntilItIsFenced`, which was the expected failure, `WriteOfCutOffClientDoesNotLandUnderAnExclusivePage` and `WriteFenceTest`.
- **Cost.** A reference count and a search of an empty list for each write. A writer that returns waits up to one more heartbeat.
- **The wait for the session remains** after a second fault: a group's member that does not hear the leader, or an election since the dead writer's open. It also does beyond 256 fenced writers.

| Rejected, on paper | Reason |
| --- | --- |
| Give each attempt the rest of the lease as `WriteRequest::max_age` | A link with 2 s of queue would carry no write, and a library client has no such lease |
| A new generation of the file | It visits every object, and blocks opens meanwhile |
| An idle writer gives its right up | Each first write of a checkpoint would need the leader, and a busy writer can die too |
