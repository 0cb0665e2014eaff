# WRONG47: a valid rename failed after another node had moved an ancestor

- **Found by** a model tester. In `old/run/output`, `mv /mnt/old .` kept giving `EINVAL` after another node had moved `run` out of `old`. A rename onto `old` gave `ENOTEMPTY`.
- **Cause.** The kernel checks for a loop in its own entries, and the mount verified only the location of the directory itself.
- **Fix.** The `getattr` of a directory also verifies its ancestors.
- **Test.** `test_rename_with_former_ancestor`.
- **Cost.** Each such `getattr` visits the cached ancestors, and asks the leader about the others. Not measured.
- **Failed attempt.** Verifying only for a caller that is renaming missed `mv`, whose earlier `stat` leaves the attributes in the kernel.
- **Within 10 ms of the move** the kernel still had those attributes, and sent no `getattr`. A directory now gets that timeout only while its ancestors are verified and
  leased, and a notice for one of them ends it (the test's cases without a delay). Such a notice costs one invalidation for each directory below it that was used in the last 2 s.
