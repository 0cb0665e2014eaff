# HANG44: no session expired after a restore without most servers of the backup

**Found by** a model tester. Two of three servers were replaced after a backup. After its restore, a killed mount kept its lock, and `status` was healthy.

**Cause.** The fix of [LOSS37](loss37-majority-of-a-stale-map.md) kept the restored set of servers when others registered or the attachment removed some. Its majority
was switched off, so the leader took itself for isolated.

**Fix.** No client gets a restored map before the attachment, so the leader keeps no set that changes until then.

**Tests.** `test_session_expires_after_a_restore_without_most_servers_of_the_backup` and `operator/sessions_never_expire_after_restore_with_drained_servers`.

**Cost.** None.

**Failed attempts.** None.
