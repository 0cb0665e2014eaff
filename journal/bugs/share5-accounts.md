# SHARE5: an account gained by splitting

**Found by** model testers. An account with 200 jobs, or with one job on uncontended disks, left another account about half of its share.
Slurm jobs without an account all shared the account `(null)`.

**Cause.** The account's weight was divided by an estimate of its active weight that came from the jobs' recent service alone. A job with less service than
the others counted as partly idle, even while it waited for a disk. Slurm passes the string `(null)` to the prolog for a job without an account.

**Fix.** The counters carry the number of disks at which a job is backlogged, as an appended field. A backlogged job counts with its whole weight, unless it gets over
half of its limit. The prolog treats `(null)` as no account. The metadata server's queue needs no change, because all jobs wait in that one queue.

**Tests.** `JobSettingsTest.AccountGainsNothing*`, and the tester's `clients/test_slurm_job_without_account.py`.

**Cost.** Four more bytes for each job in the counters. Servers of the previous release drop the field, so the fix is complete once all are upgraded.

## A regression of the fix

**Found by** a model tester. An account with a job of weight 50 that was limited to 256 KiB/s got 0.40 of its share.

**Cause.** Whether a job was at its limit was judged from one round. A job with large requests gets no bytes in most rounds, so it counted with its whole weight.

**Fix.** A backlogged job with a limit counts with at most the weight that yields this limit at its account's level. A limit that is never reached changes nothing.

**Test.** `JobSettingsTest.AccountLosesNothingToAHeavyJobWithALowLimit`.

## A heavy job on a few disks

**Found by** a model tester. A job of weight 50 on two of eight disks cost its account half of its share, as in the previous release.

**Cause.** It waits for its disks, so it counts with its whole weight, and leaves 1/51 to its sibling.

**Fix.** A backlogged job gets at least the fraction of the account's weight that it has of the account's service. That raises its service exactly
while the account as a whole is under its share. In virtual time the account has 0.99 of its share after 4 s.

**Test.** `JobSettingsTest.AccountLosesNothingToAHeavyJobOnFewDisks`.

**Failed attempt.** Applied to every account, the rule let 200 light jobs gain 11% from the noise of their rates. It now needs a job
of at least 4 MiB/s whose part of the service is below its part of the weight.
