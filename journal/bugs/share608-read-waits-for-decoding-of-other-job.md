# SHARE608: a read waited for another job's decoding, and noticed its timeout late

- **Found by** model testers. With one server down, a read of 4 KiB took 7 s beside a limited job on the same client. With too many servers down, reads ended up to 1.2 s after their timeouts.
- **Cause.** `RunDecoder` knew no jobs, so a read joined any run that covered it, and could take over another job's announcement. Only storage requests checked deadlines, and a read of a base also waits for runs, backoffs and maps.
- **Fix.** Announcements, kept pieces and runs belong to a job. `DeadlineMonitor` guards each `UnitRead`, and the backoff of a write that waits for a reopening.
- **Tests.** `ReadDoesNotWaitForTheRunOfAnotherJob`, `ReadOfUnavailableChunksEndsAtItsDeadline`, `clients/read_waits_for_decoding_of_other_job`, `clients/read_of_unavailable_chunks_ignores_timeout` and `migration/read_of_unavailable_chunks_ends_late`.
- **Cost.** Two jobs of one client that stream the same lost cell each decode it.
