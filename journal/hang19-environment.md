# HANG19: munged's restart and a proxy variable stopped servers

Found by a model tester.

**How it showed.** A restart of munged killed a server with SIGPIPE. `https_proxy` kept etcd from forming a quorum. A
metadata server on a full disk aborted inside RocksDB.

**Cause.** libmunge writes without `MSG_NOSIGNAL`. etcd inherited the environment.

**Fix.** SIGPIPE is blocked and consumed around each MUNGE call, in clients too. `fairfs` removes the proxy, `ETCD_` and
`ETCDCTL_` variables at its start.

**Test.** `dependencies/munged_restart_kills_server_with_sigpipe` and `proxy_variable_prevents_etcd_quorum` in
tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.
