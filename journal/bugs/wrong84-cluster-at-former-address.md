# WRONG84: mounts and storage servers switched to another cluster

- **Found by** a model tester. A second cluster with the same key reused a former metadata host. After a failover, a mount of the first listed the second's files, and the first's disks stayed down.
- **Cause.** A process keeps every metadata address that it has known, and only the key told one cluster from another.
- **Fix.** The handshake has the cluster's `name`, and a server refuses another with a retryable error. That also covers former addresses of storage servers.
- **Test.** `ClientOfAnotherClusterWithTheSameKeyIsRefused`.
- **Cost.** A host whose cluster file has a wrong `name` no longer connects.
- **Rejected.** Forgetting the addresses that a leader does not list: a leader with an old cluster file would hide a new server.
