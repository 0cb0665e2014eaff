# Journal

One file for each design decision: the problem, the options with their figures, and what failed. Files describe their time;
the [manual](../docs/) describes the present. [bugs/](bugs/) has a file for each bug, mostly named by its id.
The developers, testers, reviewers and auditors that these files mention are models.

## Scheduling

- [Global fairness: what is taken from dmClock and what is changed](dmclock.md)
- [Scheduling a server's link](link-scheduling.md)
- [Placement around slow servers](slow-servers.md)
- [CPU time and packets on separate machines](full-size-cpu.md)
- [What link scheduling costs on one machine](cost-of-link-scheduling.md)
- [One tag rule](one-tag-rule.md)
- [Late timers in the counter exchange](late-counter-rounds.md)
- [Shares and the 2 s bound together](pacing.md)
- [Why mixes missed their shares](pacing-light-jobs.md)
- [The checkpoint among other jobs: anticipation and placement margin](anticipation.md)
- [Blocking jobs beside a stream](blocking-jobs.md)
- [Requests that gather at one disk](gathered-requests.md)
- [Measuring what a job has in flight](bytes-in-flight.md)
- [Requests behind a client's window](client-window.md)
- [A light job kept its excess share of the metadata log](metadata-log-share.md)
- [The gap between the model and real processes](cpu-scheduling.md)
- [The failures that the baselines show](policy-scenarios.md)
- [The baseline](baseline.md)

## Disks and the store

- [Aggregation: what fairfs takes from aIOLi](aioli.md)
- [The order of a job's queued writes](write-order.md)
- [Slice size, commit size and the device queue](slice-and-commit-size.md)
- [The stripe unit, and the log against writes in place](stripe-unit.md)
- [The store](store.md)
- [The cleaner](cleaner.md)
- [A disk returns without a restart of its server](disk-return.md)
- [Which node and which file cause a load](load-sources.md)
- [Data of different lifetimes](lifetimes.md)
- [Full disks: members reserve space](full-disks.md)
- [Late disks, blocking I/O and descriptor shortages](disk-access.md)

## Reads

- [Read-ahead and the read cache](read-ahead.md)
- [What limits the main job, and redirecting short reads](read-redirection.md)
- [Which replica streams a stripe unit](replica-runs.md)
- [Restart reads](restart-reads.md)
- [Readers that follow a writer, and writes that nobody announces](settled-holes.md)

## Replication and placement

- [Replication: versions for each byte instead of a replicated log](replication.md)
- [The primary forwards, or the client sends both copies](forwarding.md)
- [Restarts: what a disk can prove about itself](restarts.md)
- [Bounded repair, lost pieces and tiny extents](repair.md)
- [Repair placement: partners, sizes and a deferred start](repair-placement.md)
- [Placement](placement.md)
- [Movable writes](movable-writes.md)
- [Slow disks, silent servers and the stall at a failure](slow-and-silent-servers.md)

## Erasure coding and migration

- [The formats of erasure-coded data](chunk-formats.md)
- [The codec and the code sets](code-sets.md)
- [Pools, spilling and demotion](pools.md)
- [Repairing, moving and collecting chunks](chunk-repair.md)
- [The chunk store](chunk-store.md)
- [Reading bases: merging, decoding, hints and runs](base-reads.md)
- [Hedges on full links](hedge-budget.md)
- [The migration protocol, modelled before it is built](migration-protocol.md)
- [The migration worker, and when data migrates](migration.md)
- [Windows for migration, repair and backfill](transfer-windows.md)
- [Segment size and the flash pool](segment-size.md)
- [Evictions, and surviving the loss of a former group](retirement.md)
- [The expiry of eviction records](expiry.md)
- [Sustained writes: pacing, and the order of uploads and seals](sustained-writes.md)
- [Restoring a backup from before a migration](migration-restore.md)

## Metadata

- [The metadata log](metadata-log.md)
- [The metadata leader on thousands of disks](metadata-scale.md)
- [Opens for reading without log entries](unlogged-opens.md)
- [Restarting etcd members and metadata servers](consensus-recovery.md)
- [Bursts of truncations](truncation-bursts.md)
- [Appends whose client stalls or dies](appends.md)
- [Archive copies](archive-copies.md)
- [The trash](trash.md)
- [Maintenance, and the node key](maintenance-and-node-key.md)
- [Leases, and the kernel's pages and size](leases.md)
- [The leader's steady load from leases](lease-load.md)
- [Quotas, find and purge, and metadata weights](quotas-and-scans.md)
- [Access times, set-id bits, links and ACLs](posix-rules.md)
- [Authentication and capabilities](security.md)
- [Formats that can grow](extensible-formats.md)

## Clients and the mount

- [The client's data path](client.md)
- [The event loop, the transport and disk access](transport.md)
- [I/O threads for clients, mounts and servers](io-threads.md)
- [The clients' data path on flash](client-data-path.md)
- [The speed of put, get, fsck and repair](commands.md)
- [The mount: parallel writers of one file](fuse.md)
- [The kernel's size and pages, second design](kernel-size.md)
- [Page leases, and sizes by notification](page-leases.md)
- [The kernel's entry and attribute timeouts](kernel-timeouts.md)
- [The open losses and wrong answers](open-wrong-answers.md)
- [io_uring's offsets, and testing the kernel at mount time](kernel-traits.md)
- [Waiting for the kernel to apply a reply](inode-lock-wait.md)
- [Large calls and read-ahead through the mount](large-calls.md)
- [A client for other distributions](portable-client.md)
- [Restarting a mount](mount-restart.md)

## Measurements

- [CPU time on the data path](data-path-cpu.md)
- [The storage server's data path on flash](flash-data-path.md)
- [Partitions of flash drives](flash-partitions.md)
- [The lab's workloads on an idle machine](lab-workloads.md)
- [Thirty minutes with a fault each minute](soak.md)
- [What limits `lab-burst`](burst-profile.md)
- [The speed of everyday work](everyday-speed.md)
- [What broke only at scale](scale.md)
- [Three questions for separate machines](separate-machines.md)
- [Comparing with Ceph and GlusterFS](peers.md)
- [Local clusters and the benchmark](local-cluster-and-benchmark.md)
- [Performance of release 0.1.0](performance-0.1.0.md)
- [Performance of builds after release 0.1.0](performance-after-0.1.0.md)
- [Earlier measurements](earlier-measurements.md)

## Tests

- [Simulation and fault testing](simulation.md)
- [Audit of the promises](audit.md)
- [Newcomer review](review.md)
- [The scripts of reported bugs](bug-scripts.md)
- [Flaky tests and their causes](flaky-tests.md)
- [The time of CI](ci-time.md)
- [`test_umount_stores_buffered_data_of_killed_process` failed once](pause-of-servers-in-tests.md)
