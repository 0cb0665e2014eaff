# HANG12: completions never ran, and a long list livelocked

**Found by** a model tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `fork`, `fairfs_write_async` returned 0 and never completed | The call was queued for a thread that the child does not have | It completes at once with `kNotPermitted` |
| After a close had timed out and the client was disconnected, a write's completion never ran | A pending operation did not keep the client's threads | Each asynchronous call owns the runtime until it completes |
| With write-behind, a list of 1,048,576 extents timed out after 150 s with 6% written | Each extent became a transfer, and all started at once | A buffer has at most 4,096 entries in flight |

**Tests.** `test_c_interface[fork]`, `test_completion_runs_after_disconnect`, and the tester's script for the list.

**Cost.** The client's threads can outlast `fairfs_disconnect` until the pending operations end. Speed was not measured.
