# OTHER702: a degraded stream reads the end of a cell twice

Found when a change of the simulator's seeds made a test lose the second data member in place of the first.

**How it shows.** A read that passes from an intact cell into a lost one requests its first part twice: 132 KiB more for a file of 3 MiB.

**Cause.** `RunDecoder` reuses only pieces that have arrived, and that one is still in flight.

**State.** Open; no fix was tried. `KnownIssueStreamReadsTheEndOfACellTwice` shows it.
