# WRONG50: `status` omitted a dead storage server after an accepted loss

**Found by** a model tester. After `metadata accept-loss`, the cluster was healthy although a server that nobody had drained was down.

**Cause.** The command ends with a forced attachment, which [removes](other12-drained-after-a-backup.md) each disk that is down and holds no group. With `metadata attach --force` the operator declares those disks lost, but not here.

**Fix.** The attachment of an accepted loss keeps the offline disks.

**Test.** `test_accepted_loss_does_not_hide_a_dead_storage_server`.

**Cost.** One byte in the request. If the loss includes a drain, that drain must be repeated.

**Failed attempt.** Keeping the disks in every forced attachment brought back OTHER12.
