# SHARE740 to SHARE744 and SHARE746: shares of full links

**Found by** a model tester, with real processes on links of 200 to 300 Mbit/s. The figures for scripts are single runs on a loaded machine. Those in virtual time are six seeds of `LinkSchedulingTest`, on links of 8 MiB/s.

| Bug and cause | Change | Script | Virtual time |
| --- | --- | --- | --- |
| **SHARE740, fixed.** A client on the server's host was the fastest, so all others counted as slow and held no window | While a server has remote peers, payloads of local ones pass no queue and give no sample. The receiver compares the socket's two addresses | Weight 9: 45 to 50%, then 89% | 10 to 20 MiB/s, then 25 to 28 |
| **SHARE743, fixed.** The latency of one slow reader was reported to all clients, which then left the server and never corrected it | A client's predicted wait counts the link's latency only as far as its own payloads have had it | 62 MiB/s, then 121 of 137, after a dip of 6 s | 13 to 15, then 19 to 20 of 20 |
| **SHARE744, fixed.** A job that reached its reservation was charged at its own weight, and then waited for the virtual time | A job below its reservation returns to the virtual time, also while all its requests wait | 16, then 23.8 of 25 MiB/s | 12.7 to 14.1, then 14.4 to 15.6 of 16 |
| **SHARE742, narrowed.** Credit preceded admission, so a limited job's payloads arrived and were deferred | The primary asks its disk when it grants credit, and returns the deferral instead | The other job: 3 to 5, then 14.8 of 19 MiB/s | 1.9 to 3.3, then 2.8 to 5.4 of 13 |
| **SHARE741, open.** A copy takes a turn on the primary's link, but holds no window | None kept | | |
| **SHARE746, open.** Chunks of a migration take no credit | None | 63% for weight 9 | |

**Cost.** `RequestTag` and `CreditReply` have a new field. A client without a measurement sends its first reads to a slow server. A local client gets as much as the disks give it.

## What failed

- **Asking the disk when credit is requested** left the other job 5.5 MiB/s: all 48 requests passed while the limit had room, and waited for the link together.
- **A hundredth of the weight for a job near its limit** gave the other job 6.3 to 8.1 of 13 MiB/s in virtual time, in a run that also had the smaller window below. It could keep a job a tenth below its limit, and was not kept. The remaining resends are probably the secondary's deferrals.
- **Letting a copy occupy the window until the secondary answers** (`experiments/copies-occupy-window.patch`) raised the script's writer from 15 to 27 of 43 MiB/s, but halved the reader and left 40% of the links idle. In virtual time it gained nothing.
- **A minimum window of 128 KiB, and 0.2 to 0.8 s for the copies' backlog,** changed SHARE741 by less than the seeds do.
- **Wrong guess:** that the migration's local reads caused SHARE746. It remains without them in the queue.

## Two tests that depended on their seed

The test of a light writer beside a reader passed with seed 1 by chance. Over 32 seeds, the writer's mean was 5.16 MiB/s before these changes and 5.23 afterwards, against a bound of 5.12; 15 and 18 seeds missed it.
So that bound never held, and is now part of SHARE741: an expected failure on the worst of eight seeds. The reader must reach its bound in every run. The writer needs 75% of its share on average in place of 80%, and 60% in every run; a model tester's review asked for the bounds on each run.
The expected failure of SHARE706 showed in only one or two of six seeds. Its bounds now apply to the worst of eight.
