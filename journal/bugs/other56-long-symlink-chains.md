# OTHER56: a path within the limits on symlinks gave `ENAMETOOLONG`

- **Found by** a model reviewer, in the manual. The leader refused a chain of 40 symlinks with 111 components each, although 40 symlinks of 4,095 bytes are promised.
- **Cause.** A path and its symlinks could have 4,096 components. Without that bound, one request [deposed every leader](sec5-unbounded-requests.md).
- **Fix.** The bound now applies to one execution. The request keeps a checkpoint at its last symlink, returns to the end of its job's queue, and continues from there.
  Its reply waits for the log and the notices of every execution.
- **Rejected.** A checkpoint that the client's retry finds: reads have no request id, so a later request could use an outdated one.
- **Tests.** `PathWithFortyLongSymlinksIsResolved`, `RenameResolvesTwoLongPaths` and `LaterRequestOvertakesTheResolutionOfALongPath`. They replace the test that expected the refusal.
- **Cost.** The resolution of such a path is not atomic, as none is in Linux. It takes up to 41 executions, each charged to the job.
- **Second find.** A model tester got `ENAMETOOLONG` for a short path through one symlink of 3,999 bytes, because the path limit applied to the target with the remainder.
  That limit is now 8,191 bytes, which covers any path through one symlink (`LongestPathThroughTheLongestSymlinkIsResolved`).
- **Still open.** Nested symlinks can leave a longer remainder (`KnownIssueNestedSymlinksWithLongRemaindersAreRefused`). Without a limit, each queued request could hold 160 KiB that the queue does not count.
  The checkpoint needs a stack of symlink ids and offsets instead. That was not tried.
