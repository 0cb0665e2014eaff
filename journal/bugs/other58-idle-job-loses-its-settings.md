# OTHER58: a job lost its settings after 7 idle days (partly fixed)

- **Found by** a model reviewer, in the manual. The weight, limit and owner that an administrator had given to `user.1001` were gone after a week without a request.
- **Cause.** The leader removed every idle job, so that those which a failed Slurm epilog leaves behind cannot fill the table of 20,000 entries.
- **Fix.** It removes only the excess over 10,000 entries: batch jobs first, and the longest idle first. A first fix still removed every idle batch job, and so each suspended one.
- **Tests.** `UserJobAndSlurmJobKeepTheirSettings` and `LongestIdleBatchJobsAreRemovedIfTheTableIsOverHalfFull`.
- **Cost.** The table of a site whose epilogs fail grows to 10,000 entries, which each storage server receives after a change; not measured.
- **Open.** In such a table, the longest idle job may only be suspended (`KnownIssueJobLosesItsSettingsInALargeTable`). The leader cannot tell it from one that has ended, and a full table would refuse every new job.
