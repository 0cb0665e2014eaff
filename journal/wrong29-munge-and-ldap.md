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

**Failed attempts.** None.
