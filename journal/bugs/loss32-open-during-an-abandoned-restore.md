# LOSS32: a file opened during an abandoned restore lost later writes

**Found by** a model tester. After the original metadata had returned, write, sync and close succeeded, but the file did not grow.

**Cause.** The open gave the client the restore's generation. A client never lowers one, and the original leader ignores the size report of another generation.

**Fix.** Opens, truncations and size queries wait for `metadata attach`, after which a restore cannot be abandoned.

**Test.** `test_client_keeps_no_state_of_an_abandoned_restore`.

**Cost.** No file can be created before `metadata attach`.
