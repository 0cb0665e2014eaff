# HANG28: a truncation hung if the leader could not connect to its primary

Found by a model tester.

**How it showed.** One storage server's firewall admitted everyone but the metadata hosts. `truncate` hung, and so did
every open of the file.

**Cause.** The leader retried the primary for ever, and that disk was up by its own heartbeats.

**Fix.** An unanswered truncation is sent through the group's other member, as a client's request is.

**Test.** `history/leader_without_storage_port_blocks_truncation` in tests/finds.

**Cost.** Such a truncation takes 2 s for each step. Deletions on that server wait for its orphan scan, and its segments
do not move.

**Failed attempts.** None.

**Neither member.** A model tester showed that truncations still hung if the leader could connect to neither member. After 2 s the request
now also goes through a random other storage server and through the followers, which takes 4 s for each step. Test:
`history/leader_without_storage_access_blocks_truncations`, also with `--two-servers`.
