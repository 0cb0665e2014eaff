# HANG740, HANG741: bursts of metadata requests never ended on a slow client link

- **Found by** a model tester. After an election, a mount with 19,000 writable files at 8 Mbit/s made no progress in 90 s (HANG740). `put --archive` of
  400 files with an attribute of 60,000 bytes copied 62 in 120 s, for 114 MiB sent (HANG741).
- **Cause.** `MetadataClient` sent every call at once, and an attempt's timeout included its wait for the link. Once that queue was longer than the
  timeout, the requests that got through had already been given up. Lease polls waited in the same queue.
- **Fix.** `CallWindow` limits the bytes that the leader has not yet been seen to receive, together with the expected replies. The end of an attempt
  acknowledges all earlier ones. While calls wait, the client probes the leader, and the probe's round trip sets the window to what queues
  for 100 ms. The waiting calls share the window by job and user. Reclaims, confirmations and reopens form a further flow of their job, so the bursts of
  `ReclaimWriteLeases` and `Session` needed no change. Polls and keep-alives are never queued, and the end of a session follows all queued calls.
- **Options that were not built.**
  - A limit on unanswered calls would move the backlog from the leader, which knows the weights, to the client. Calls that wait for a
    revocation could also fill it, and hold up the write-back that they wait for.
  - A flow for each request type would let a close overtake the update of the access time that uses its handle.
  - Batches of reclaims would save bytes for one kind of burst only.
- **Tests.** `call_window_test.cc`, of which five fail without the window; `network/election_blocks_mount_on_slow_link` (longest stall 3 s, and 5 s at
  5 Mbit/s) and `network/archive_put_with_attributes_collapses_on_slow_link` (26 s, 24 MiB sent).
  `MetadataWeightsTest` now lets its requests arrive together: its leader takes no time, so a client's slow start left it no backlog to share.
- **Cost.** A burst of over 64 KiB takes one round trip for each doubling, again after a second without a full window. The window grows more slowly
  if the round trip exceeds 100 ms. Jobs get equal shares of a full client link, not weighted ones. Three alternating runs with 20,000 empty files on
  loopback, on a machine with a load of 80 on 32 cores, showed no difference beyond the noise:

  | Seconds | `put -r` | `get -r` | `rm -r` |
  | --- | --- | --- | --- |
  | Without the window | 3.9, 7.0, 6.5 | 4.2, 4.6, 5.0 | 3.2, 3.1, 3.7 |
  | With it | 6.8, 6.0, 6.1 | 5.1, 4.6, 5.1 | 3.2, 3.5, 3.3 |

- **What remains.** The mount sent 14 MiB in the 20 s after the election, about four times one announcement for each file. That was not traced.
  The size of a reply is estimated from earlier ones of its type, so the first burst of large replies is limited only by the size of its requests.
