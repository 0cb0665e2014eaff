# LOSS80: hosts whose loss was accepted serve old names beside storage servers that missed it (open)

- **Found by** a model reviewer, in [the journal of LOSS26](old-hosts-undo-accepted-loss.md).
- **How it shows.** Each of three hosts runs etcd, a metadata server and a storage server. Host 0 accepts the loss of the others, and stops. Hosts 1 and 2 start, list the old names and acknowledge a `mkdir`.
  Once host 0 is back, there is no leader until a full restart, after which that directory is gone.
- **Cause.** Two of three members [wait for half of the storage servers, or three](loss23-block-level-rollback.md), and one that has seen the accepted loss stops them. Here none that is up has seen it.
- **Why no fix is possible.** The command cannot write to hosts that are down. So they hold exactly the bytes, and get exactly the messages, of a power loss that has left host 0 dead, after which they must start without an operator.
  Refusing the command while that many storage servers are down would leave a cluster that has lost two of three hosts with no recovery.
- **Rejected, on paper.** Waiting for a majority of all storage servers narrows the case in a large cluster, but not in this one, and widens [HANG77](hang77-start-needs-storage-servers.md).
- **Test.** `test_hosts_whose_loss_was_accepted_acknowledge_no_change`, expected to fail.
- **A new log id at `accept-loss` does not help.** It would be stored only on hosts that are down in this case, so the old hosts still get the same bytes and messages.
