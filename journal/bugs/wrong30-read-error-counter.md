# WRONG30: the monitor's read error counter fell to zero

Found by a model tester.

**How it showed.** `fairfs_disk_read_errors_total` went 10, 0, 10 across a pause of the server, which Prometheus takes
for new errors.

**Cause.** A server that did not answer counted as zero.

**Fix.** The series is absent meanwhile, and `status --json` has null.

**Test.** `operator/monitor_resets_the_read_error_counter` in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.
