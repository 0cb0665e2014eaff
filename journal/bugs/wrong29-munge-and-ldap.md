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

**An outage that glibc hides.** `internal_getgrouplist` (grp/initgroups.c) returns only a count, and `getgrgid_r` (nss/getXXbyYY_r.c) returns the status of the last
service that it has asked. So `VerifyGroups` also loads the module of each service in `nsswitch.conf`, and asks it directly. A new file, a `chown` and the list of quotas
now wait for the lookup too, where they dropped the set-gid bit or the group's quota. The four cases of `test_outage_of_earlier_service_gives_no_answer` failed before.

**Regression.** At first, any service that was down or not installed counted as an outage. Debian's `libnss_sss` 2.8.2 reports `NSS_STATUS_UNAVAIL` without its daemon, so with `files sss`,
a former member of a local group waited until the timeout in place of `EACCES`. Now a missing module has no groups, and the services are asked only for a group that `getgrgid_r` does not find.
The three cases of `test_service_that_never_runs_delays_no_denial` failed before. `libnss_systemd` 252 reports `NSS_STATUS_NOTFOUND` without systemd, and was not affected.

**Limits.** A service that never runs cannot be told from one that is down. So a request that only a group unknown to the leader's host would permit still ends at its timeout, and the leader logs the service.
And if a service adds members to a local group, its outage gives them `EACCES`, unless it comes first and has `[UNAVAIL=return]`.
A lookup that confirms all claimed groups is used whatever the services answer.

**Failed attempts.** None.
