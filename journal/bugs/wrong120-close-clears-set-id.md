# WRONG120: after an election, `close` cleared set-id bits that were set after its last write

- **Found by** a model tester, as a regression of [WRONG82](wrong82-future-report-floor.md).
- **Cause.** The rule for late reports called `MarkModified`, which also clears those bits.
- **Fix.** That rule changes only the times.
- **Test.** The tester's `permissions/close_after_election_clears_set_id`.
- **Cost.** None known.
