# SEC17: unauthenticated connections can exclude users (open)

- **Found by** a model reviewer, in the manual. While such connections fill a server's limit, it refuses new clients. Established connections keep working.
- **Cause.** A connection has no user before its handshake, for which it has 5 s, so the limit for each user does not apply.
- **Rejected, on paper.** Closing the oldest such connection lets a flood end honest handshakes. A limit for each address still excludes the other users of a shared node, and refuses a large job's start.
- **Test.** `KnownIssueUnauthenticatedConnectionsExcludeAUser`, with a limit of four connections.
