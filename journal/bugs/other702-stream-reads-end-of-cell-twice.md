# OTHER702: a degraded stream read the end of a cell twice

Found when a change of the simulator's seeds made a test lose the second data member in place of the first.

**How it showed.** A read that passed from an intact cell into a lost one requested its first part twice: 132 KiB more for a file of 3 MiB.

**Cause.** `RunDecoder` reused only pieces that had arrived, and that one was still in flight.

**Fix.** A run also waits for the pieces of earlier cells that its job has requested. If such a read fails or is cancelled, the run ends, and its readers decode their own pieces.

**Test.** `StreamDecodesALostCellInOneRunAndSurvivesTheLossOfItsSource` applies its original bound to both data members.

**Cost.** The start of a run scans the client's chunk reads once for each earlier cell.
