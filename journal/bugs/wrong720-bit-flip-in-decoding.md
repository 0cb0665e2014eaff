# WRONG720: a bit that flipped while a migration decoded an old base got valid checksums

- **Found by** its authors, as a suspicion, and reproduced in the simulator by changing a source that waited for the next one.
- **Cause.** The worker read old bases like any client. It computed its checksum only after the last source had arrived and the piece was decoded.
- **Fix.** For a request with `will_be_stored`, each source gets checksums in the task that has verified it, and the piece is decoded with `RebuildPieces`, which decodes it back. The result has a checksum
  while it waits for the other pieces. A mismatch repeats the read.
- **Test.** `MigrationScenario.BitFlipInASourceOfADecodingDoesNotReachAChunk`.
- **Cost.** A migration decodes a degraded base twice, on the server's main thread. A piece that is read in parts, because of damaged blocks, gets two more checksums for every reader. Not measured.
