# HANG44: no session expired after a restore without most servers of the backup

**Found by** a model tester. Two of three servers were replaced after a backup. After its restore, a killed mount kept its lock, and `status` was healthy.

**Cause.** The fix of [LOSS37](loss37-majority-of-a-stale-map.md) kept the restored set of servers when others registered or the attachment removed some. Its majority
was switched off, so the leader took itself for isolated.

**Fix.** No client gets a restored map before the attachment, so the leader keeps no set that changes until then.

**Tests.** `test_session_expires_after_a_restore_without_most_servers_of_the_backup` and `operator/sessions_never_expire_after_restore_with_drained_servers`.

**Cost.** None.

**Removals after the attachment.** Another model tester showed the same after the restore of a backup that was made during the drains, and after
`metadata accept-loss` had lost them. Only a later leader erased a set whose silent servers were all removed. Now a leader also does so if it has heard none of them
in its term. So the drains and the change of the leader may come in either order, and so they may in the open case of LOSS37. Tests:
`SessionExpiresAfterTheRemovalOfServersThatStoppedBeforeTheTerm`, `LeaderKeepsTheLockAfterTheRemovalOfServersThatItHasHeard`,
`operator/sessions_never_expire_after_restore_of_backup_during_drain` and `operator/sessions_never_expire_after_accepted_loss_of_drains`.

**Failed attempts.** The first fix covered only removals before the attachment.
