# HANG22: a long queue of metadata requests never shrank

Found by a model tester.

**How it showed.** 2,000 ranks listed one directory, and none had finished after two minutes.

**Cause.** A client repeats a request after 1.5 s and discards the late reply. The leader executed every abandoned
attempt, so a queue of 1.5 s stayed that long.

**Fix.** The leader refuses, without executing it, a request that has been queued for 1 s. Those that it executes are
answered in time.

**Test.** `history/listing_burst_livelocks_leader` in tests/finds.

**Cost.** Under such overload, a job's requests are no longer served in order.

**Failed attempts.** None.
