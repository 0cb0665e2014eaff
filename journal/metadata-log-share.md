# A light job kept its excess share of the metadata log

**Found by** `LogSpaceFollowsWeights`, when a further record on each disk changed the simulated timing: a weight of 4 beside 1 got 0.767 of the log.

**Cause.** A light job is limited only once the heavy one has filled the batch, and each batch started from zero. In some batches the light job logged
up to twice its proportion. Why it got ahead was not traced.

**Fix.** The excess counts against the job's next batch. The test is unchanged.
