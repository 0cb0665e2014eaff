# OTHER360: the emptied objects of a truncated or moved segment never expire (open)

- **Found** in the design of the [expiry of eviction records](../expiry.md#not-done).
- **Effect.** Each affected group keeps one empty object in memory until the file is removed. No answer is wrong.
- **Cause.** The object's generation shows a restore what it has lost, and its holes hide old data ends, so the expiry keeps it.
- **Failed attempts.** None is recorded.
- **Test.** `KnownIssueTruncatedObjectsNeverExpire`, which is expected to fail.
