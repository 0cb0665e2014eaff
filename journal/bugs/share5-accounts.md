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

## A node count outweighed an account

**Found by** a model evaluator. With the shipped prolog, a 500-node job in an account of weight 4 got 19%, and a 16-node job without an account 76%.

**Cause.** The first fix left a job without an account at the top level, where its node count competed with the weights of whole accounts.

**Fix.** The prolog puts such a job in the account `user.UID`, of weight 1 unless it is set. Node counts now divide only an account's share, and the two jobs get 80% and 20%.

| Other option | Why not |
| --- | --- |
| Weight 1 without an account | A user gains by splitting a job, and a user's own jobs ignore their sizes |
| One account for all such jobs | The original bug: on a site with some accounts, all other users share a weight of 1 |
| The node count times the account's weight | An account's share would grow with its nodes, and `user.UID` jobs of weight 1 would get almost nothing |
| A rule for `slurm.*` names in the servers | `job list` would not show what is in force, and an administrator could not opt out |

**Cost.** On a site without accounts, users get equal shares whatever their node counts. One fixed account name in the prolog restores the old division.

**Tests.** `test_node_counts_compete_only_within_an_account`, and `JobSettingsTest.NodeCountOfASlurmJobWithoutAnAccountDoesNotOutweighAnAccount`.
The tester's script now expects `user.0` in place of no account.
