# SHARE748: small appends let a job exceed its limit

- **Found by** a model tester, as a regression of [SHARE322's fix](share322-limited-append-delays-others.md). With 16 clients and 8 appenders, `--limit 4MiB` gave 8.6 MiB/s.
- **Cause.** An urgent write exempted the job's queued bytes from the limit, because admission has bounded them. But for a throttled job, admission leaves the limit to the queue.
- **Fix.** A throttled job gets no such exemption.
- **Test.** `fairness/small_appends_lift_job_limit`, which is manual.
- **Cost.** Such a job's small appends wait behind its queue on that disk, which is part of SHARE322.
