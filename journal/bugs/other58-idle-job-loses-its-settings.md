# OTHER58: a job lost its settings after 7 idle days (partly fixed)

- **Found by** a model reviewer, in the manual. The weight, limit and owner that an administrator had given to `user.1001` were gone after a week without a request.
- **Cause.** The leader removed every idle job, so that those which a failed Slurm epilog leaves behind cannot fill the table of 20,000 entries.
- **Fix.** It removes only idle `slurm.*` jobs, and others while the table is over half full. A site that relies on the removal of other names therefore keeps working.
- **Tests.** `IdleJobTest.UserJobKeepsItsSettings` failed before. `JobsAreRemovedIfTheTableIsOverHalfFull` covers the bound.
- **Cost.** Such a site's table grows to 10,000 entries, which each storage server receives after a change; not measured.
- **Open.** A Slurm job that is suspended for a week still loses its settings (`KnownIssueSlurmJobLosesItsSettings`). The leader cannot tell it from one that has ended.
