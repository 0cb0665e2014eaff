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

**Still open.** Until then the user gets `EACCES`, because the result of `getgrouplist` is the same as for a user without those groups
(`test_outage_of_group_database_denies_no_access`, expected to fail).

**Failed attempts.** None.
