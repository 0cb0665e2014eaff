# HANG604: listings, backups and a follower's copy never fit their timeouts

Found by a model tester.

**How it showed.** At 0.7 to 2 Mbit/s, each was received in part again and again.

**Cause.** A page had to arrive whole within 1.5 or 3 s, and one late page ended a transfer.

**Fix.** A reply that is arriving does not time out, and a failed page is requested up to four times. See [the design](../map-distribution.md), which has the figures and costs.

**Tests.** `network/large_metadata_replies_never_fit_their_timeout`, `ReplyThatIsArrivingOutlastsTheTimeoutUntilItStops` and `CopyOfTheStoreRepeatsOnlyALostPage`.
