# WRONG47: a valid rename failed after another node had moved an ancestor

- **Found by** a model tester. In `old/run/output`, `mv /mnt/old .` kept giving `EINVAL` after another node had moved `run` out of `old`. A rename onto `old` gave `ENOTEMPTY`.
- **Cause.** The kernel checks for a loop in its own entries, and the mount verified only the location of the directory itself.
- **Fix.** The `getattr` of a directory also verifies its ancestors.
- **Test.** `test_rename_with_former_ancestor`.
- **Cost.** Each such `getattr` visits the cached ancestors, and asks the leader about the others. Not measured.
- **Failed attempt.** Verifying only for a caller that is renaming missed `mv`, whose earlier `stat` leaves the attributes in the kernel.
- **Still open.** The kernel keeps those for 10 ms, so a rename that soon after the move can still fail (the test's cases without a delay, expected to fail).
