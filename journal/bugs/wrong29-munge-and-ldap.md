# WRONG29: one host's MUNGE key or user database gave a lasting EACCES

Found by a model tester.

**How it showed.** A new server with its own MUNGE key made reads and writes of library users fail. A process that
connected during 2 s without LDAP lacked its groups for good.

**Cause.** An invalid credential was a permanent error, so no other server was tried. `ENOENT` from `getpwuid_r` counted
as an unknown user, but means an unavailable service.

**Fix.** Both are retryable errors of that server. The user is looked up again after `getgrouplist`, which reports no
failure itself. `status` warns of a server that could not verify its latest user.

**Test.** `dependencies/added_server_with_own_munge_key_gives_eacces`, `follower_with_own_munge_key_stops_all_users` and
`unavailable_user_database_drops_groups` in tests/finds. `UserOfAnotherMungeRealmIsRefused` now expects the retryable
code. The first two scripts also require the warning.

**Cost.** A user whose own host has the wrong key gets the message only at the timeout.

**An outage of the groups alone.** If the user is local or cached, both lookups of the user succeed, and the connection still lacked the groups for good. A metadata
server now repeats the lookup in the background, at a request 5 s after the handshake and then at doubling intervals of up to 10 minutes, and adds the groups that it finds.
The test is `test_connection_regains_groups_after_outage`. The further lookups were not measured.

**Requests during that outage** still got `EACCES`. If a group that the request names and the connection lacks would permit it, the leader now gives a retryable error,
and `GroupVerifier` repeats the lookup. It trusts `getgrouplist` only if `getgrgid_r` gives no error for those groups before and after it. A `chmod` or new ACL that would drop the set-gid bit for such a group waits too. Other denials do not wait.
The tests are in `test_group_outage.py`. The cost is one retry for a user who has left the group, and a wait until the timeout while the lookup of the group fails.

**Still open.** glibc can hide the outage. `internal_getgrouplist` (grp/initgroups.c) returns only a count, and `getgrgid_r` (nss/getXXbyYY_r.c) returns the status of the last
service that it has asked. After an unavailable service, a later one's `NSS_STATUS_NOTFOUND` is the same answer as for a group that does not exist
(`test_outage_of_earlier_service_denies_no_access`, expected to fail). Until the lookup succeeds, a file that is created with the set-gid bit for such a group also loses it, and the group's quota is not listed.

**Failed attempts.** None.
