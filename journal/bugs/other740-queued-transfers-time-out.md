# OTHER740: `put`, `get` and write-behind timed out in a job with a low rate

- **Found by** a model tester. Copies of 384 MiB in a job with a limit of 1 MiB/s failed after 303 s, on healthy servers.
- **Cause.** A copy submits up to 512 MiB at once, each chunk with the default timeout of 5 minutes. Write-behind did the same with its buffer, and so
  failed writes that had already returned.
- **Fix.** Both use `StallMonitor`: the timeout of a transfer starts again whenever an earlier one succeeds. Later ones do not count, so a transfer to a
  dead group still ends. Write-behind divides a write of over 32 MiB at stripe boundaries, because only the end of an entry shows progress.
  Repeating a transfer after its timeout was rejected: an attempt with an unknown outcome could take effect after a later write.
- **Tests.** `stall_monitor_test.cc`, whose test of a limited job fails without the fix, and `clients/copy_of_limited_job_times_out`, which is the only test of the commands' part and takes 6 minutes.
- **Cost.** A cancellation token for each transfer, and a timer every 20 ms. A signal reaches a copy's transfers up to 20 ms later. One transfer must still
  end within the timeout once it is the oldest.
