# HANG33: a client that saw an abandoned restore hung for good

**Found by** a model tester. All reads and writes of that client timed out in a healthy cluster.

**Cause.** It had fetched the restored cluster map, and ignored the lower versions of the original one.

**Fix.** Neither the leader nor a storage server gives clients a map that awaits `metadata attach`.

**Test.** `test_client_keeps_no_state_of_an_abandoned_restore`.

**Cost.** None; that map serves no data.
