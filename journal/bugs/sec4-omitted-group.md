# SEC4: a client evaded a group's denial by omitting the group

Found by a model tester.

**How it showed.** A program that sent an empty group list read a file whose ACL denies the user's group.

**Cause.** The leader only removed groups that the user database does not confirm.

**Fix.** Access must also be granted with the omitted groups added.

**Test.** `permissions/client_omits_denied_group` in tests/finds; `OmittedGroupIsStillDenied`.

**Cost.** A process that was started before its user joined a denied group is denied at once.

**Failed attempts.** Replacing the groups with the database's gave a process the rights of groups that it had dropped,
which `EnforcesPermissions` refuses.
