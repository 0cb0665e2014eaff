# HANG19: munged's restart and a proxy variable stopped servers

Found by a model tester.

**How it showed.** A restart of munged killed a server with SIGPIPE. `https_proxy` kept etcd from forming a quorum. A
metadata server on a full disk aborted inside RocksDB.

**Cause.** libmunge writes without `MSG_NOSIGNAL`. etcd inherited the environment. RocksDB's own log file is
written again after an error, which fails an assertion in Debian's build.

**Fix.** SIGPIPE is blocked and consumed around each MUNGE call, in clients too. `fairfs` removes the proxy, `ETCD_` and
`ETCDCTL_` variables at its start. RocksDB's warnings go to the server's log, so a full disk gives an error.

**Test.** `dependencies/munged_restart_kills_server_with_sigpipe` and `proxy_variable_prevents_etcd_quorum` in
tests/finds.
`test_server_on_a_full_disk_exits_with_the_reason`.

**Cost.** None expected; not measured.

**Failed attempts.** None.
