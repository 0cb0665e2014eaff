# Hedges on full links

**Problem.** A read whose disk was silent for 1 to 2 s was hedged without a budget, and so was every other read of that disk. On a full link each disk is that silent. A decode then added k reads, and made more reads late (HANG606).

**Choice.** `HedgingPolicy` subtracts the time in the server, which each receipt states, from a read's latency. The rest is the *transit time*.

| Rule | Why |
| --- | --- |
| No hedge before four times the mean transit time | The other replies are as late, so the extra ones would be too. On an idle network this is far below the usual delay |
| That ends once no reply has come for twice the time that the bytes in flight need | The link is then idle, and the last reads of a paused server need not wait |
| A decode costs k, another source for it 1, and the end of a run all of its requests | That is what each adds |
| Late reads and those of a suspect disk have a second budget: 32 reads at first, and at most 512. A reply with a transit time under 100 ms adds 1, and another 0.05 | On an idle network the hedges around a failed disk pay for themselves. On a full one they stay at 5% |
| With that budget empty, one hedge every 2 s | A lone read of a disk that hangs gets no reply that would refill it |

A read whose disk refuses it, or is down in the map, needs no hedge and no budget.

`network/get_of_migrated_file_collapses_on_slow_client_link` copies 96 MiB through 40 Mbit/s, which needs 20 s. Single runs:

| Change | Time | Received |
| --- | --- | --- |
| Before | 28 to 36 MiB in 90 s | 426 MiB |
| These rules | 54 s | 255 MiB |
| And link scheduling | 34 s | 159 MiB |
| And no timeout of attempts, as an experiment | 22 s | 100 MiB |

So the remaining duplicates were attempts that timed out while replies were arriving. Tests: `HedgingPolicyTest` and `BackgroundLinkTest.ClientWithAFullLinkDecodesAlmostNothing`.

**Cost.** On a full link, a disk that hangs is read around only when its server or the map reports it, or after four transit times. A client has no measurement before its first reply, and may spend its first budgets then.
