# LOSS63: an acknowledged append lost its tail beside an extending truncation

- **Found by** a model tester, in 17 of 109 files with no fault. It came with the fixes of appends after release 0.2.0.
- **Cause.** After a truncation, an append repeated its whole tail, and took each piece that met data for its own earlier write. But a piece has 64 KiB until the segment's layout is known, and a whole stripe unit afterwards. Another client's write was mistaken in the same way.
- **Fix.** The append repeats only the piece that failed, with the same length. Data in its range counts as its own only if an attempt had no definite outcome; otherwise the append fails as partly written.
- **Tests.** `AppendKeepsItsTailAfterAnExtendingTruncation` and `AppendFailsIfAnotherClientWritesIntoItsTailAfterATruncation`.
- **Cost.** None.
