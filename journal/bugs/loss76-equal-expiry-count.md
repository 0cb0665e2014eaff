# LOSS76: a lost lock went unnoticed after an idle hour

- **Found by** a model reviewer, and reproduced in virtual time. A client whose session had expired once had no file open for an hour. It then took a lock and was cut off at once. Another client got the lock, and the first still relied on its own.
- **Cause.** A client detects an expiry by a change of `expiry_count`. The leader forgets an idle session after an hour, so the second expiry gave the count 1 again.
- **Fix.** After 30 minutes without a handle, a client with a nonzero count checks its handles at the next answered keep-alive.
- **Test.** `LostLockIsFoundAfterTheLeaderHasForgottenAnEarlierExpiry`.
- **Cost.** One more request for each such handle.
