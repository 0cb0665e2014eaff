# SHARE9: jobs of random mixes miss their share or wait for seconds (open)

- **Found by** `fairness_sweep`; [the manual](../../docs/fairness.md#measurements) has the counts.
- **Cause.** Not traced for each mix. The two mixes of the tests respond to the floor that was tried for [SHARE2](share2-narrow-job.md), so they probably share its cause.
- **Failed attempt.** That floor improved both, but left more of 48 other mixes below their share.
- **Tests.** `OpenBugTest.Share9*`, which are expected to fail.

The long waits had the cause of SHARE2, and [its fix](../gathered-requests.md) turned that test into `WaitTest.RandomMix*`. The shares remain open, and SHARE2 has the remaining waits.
