# SHARE704, SHARE705, HANG711: regressions of link credit

**Found by** a model tester, within an hour of [the change](../link-scheduling.md). Each has a script in tests/finds/bugs.txt.

**SHARE704: one client with a slow link throttled the others,** from 192 MiB/s to between 14 and 71. Its payloads were most of the samples, so its queue counted as the server's, and it held the shrunken window.

| Attempt | The fast client, MiB/s |
| --- | --- |
| A client with four times the fastest one's latency is left out, and its credit counts in part | 172 to 179 on an idle machine, but 25 to 59 on a busy one |
| Eight times, which disturbed equal clients less in virtual time | 15 to 28 |
| Four or two times, lasting 0.6 s (`experiments/slow-client-persistence.patch`) | 12 to 59 |
| **The first, and the window grows while one large payload has shown twice the present rate** | 115 to 126, on a busy machine |

The fast client's writes of 1 MiB took nearly as long as the slow one's of 64 KiB, so latency alone could not tell them apart. `CreditQueueTest.SlowSenderWithMostPayloadsDoesNotThrottleALaterOne` covers the first rule, and only the script the second.

**SHARE705: beside an unmet reservation, a job's only request waited 8 s.** The reserved job stops the virtual time, and the only floor was 8 s. A job without credit for 0.6 s now goes first, within a tenth of the link: 0.9 s.
`CreditQueueTest.OnlyRequestOfALightJobWaitsAboutASecond` shows it.

**HANG711: relayed reads took 20 s on idle links.** The client returned their credit to the server that it could not reach. The relay returns it now: 219 MiB/s in place of 7 to 15.
