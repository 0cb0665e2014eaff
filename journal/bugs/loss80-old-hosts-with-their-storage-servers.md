# LOSS80: hosts whose loss was accepted serve old names beside storage servers that missed it (partly fixed)

- **Found by** a model reviewer, in [the journal of LOSS26](old-hosts-undo-accepted-loss.md).
- **How it shows.** Each of three hosts runs etcd, a metadata server and a storage server. Host 0 accepts the loss of the others, and stops. Hosts 1 and 2 start, list the old names and acknowledge a `mkdir`.
  Once host 0 is back, there is no leader until a full restart, after which that directory is gone.
- **Cause.** Two of three members [wait for half of the storage servers](loss23-block-level-rollback.md), and one that has seen the accepted loss stops them. Here none that is up has seen it.
- **Why no fix is possible.** The command cannot write to hosts that are down. So they hold exactly the bytes, and get exactly the messages, of a power loss that has left host 0 dead, after which they must start without an operator.
  Refusing the command while that many storage servers are down would leave a cluster that has lost two of three hosts with no recovery.
- **Partial fix.** Three storage servers used to suffice in a cluster of any size, so three that had missed the command were enough for the bug. Now half are needed, and every half includes a server of any majority that saw the command.
  Test: `test_hosts_whose_loss_was_accepted_wait_beside_a_minority_of_storage_servers`. It widens [HANG77](hang77-start-needs-storage-servers.md) for clusters of over six servers, and does not help if at most half were up for the command, as above.
- **Test.** `test_hosts_whose_loss_was_accepted_acknowledge_no_change`, expected to fail.
- **A new log id at `accept-loss` does not help.** It would be stored only on hosts that are down in this case, so the old hosts still get the same bytes and messages.
