# The failures that the baselines show

The manual has [the figures](../docs/policies.md).

## A wide burst starves a narrow job

A job with 16 processes writes to two servers. At 3 s, a job of equal weight starts 500 processes on all servers. In
arrival order, a job's share is its part of the queue. Fairness on each server halves the narrow job's rate. On a fixed
layout, any fair policy also slows the wide job to the pace of the two shared servers. The default counts each job's
service across the cluster, and places the wide job's new segments on the other six servers.

![Throughput of both jobs over time](../docs/images/wide-burst.png)

## Interleaved pieces are served in arrival order

250 processes write interleaved 64 KiB pieces of one file. The `in_place` baseline charges a seek for each piece. The
default appends the pieces to a log, whatever their order.

![Throughput over time](../docs/images/interleaved-pieces.png)

## Servers favour different jobs

Six jobs write requests that span all servers. A request ends with its last fragment, so any fragment that is served
early only delays other jobs. Ordering keys give all servers the same order. [Stretch](../docs/benchmark.md#results) is 1 if
they finish each request together.

![Distribution of the latency, and mean stretch](../docs/images/striped-order.png)

## Notes are incomplete or stale

Two jobs have equal weights: `half` uses four servers and `wide` all eight. Each process of `wide` uses only one replica
group, so its service notes omit the rest of the job, and notes alone (`job_counters=false`) are no fairer than each
server by itself. At 4 s, every daemon is killed and restarted, so the servers lose their scheduling state and the clients'
notes are stale. Service resumes as the disks finish recovery. Equal shares would be 128 MiB/s each; the default does not
quite reach that here.

![Throughput of both jobs over time](../docs/images/server-restart.png)
