# OTHER20: a running program could be overwritten while another client kept opening it

**Found by** a model tester. Beside a loop of opens, most opens for writing of a running program succeeded, and `cp` made it crash.

**Cause.** A reply waits for its commit, and only then for its notices. `NoticeBarrier::Fail` reached only the replies that were already waiting, so a refusal that
came before the commit was lost. The refusal of a contents lease by an isolated leader (`HandleRemoval`) had the same gap.

**Fix.** The barrier keeps its error. The periodic answer to readers that wait for writers uses `FailWaiters`, because their barrier stays in use.

**Tests.** `ConflictThatIsReportedBeforeTheCommitFailsTheExecutionCheck` and `history/running_program_is_writable_beside_opens`. The script's load had failed
to start unless the script ran in its own directory; it now checks that the load runs.

**Cost.** None.

**Failed attempts.** None.
