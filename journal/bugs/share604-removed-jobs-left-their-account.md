# SHARE604: each removed job's migration had a share of its own (fixed)

- **Found by** a model tester: beside the migrations of 8 finished Slurm jobs of one account, a job of an equal account got 16% of its rate.
- **Cause.** The inode names its writer's job, and disks give an unknown job the weight 1, outside any account.
- **Fix.** An open for writing under a registered job also stores a successor: `system.migrate.ACCOUNT`, or `user.UID` without an account. Claims name it once the job is removed.
  `JobWeights` makes it a member of its account, with the mean weight of the account's jobs.
- **Cost.** One field of the inode.
- **Not covered.** A segment whose migration began before the removal finishes under the removed job. Files that an earlier release wrote have no successor.
- **Tests.** `MigrationShareTest.RemovedJobsMigrateWithinTheirAccount` and `JobWeightsTest`. `permissions/finished_jobs_multiply_share` uses commands, which are now charged to their caller.
