# OTHER16: an interrupted Python open or close leaked its handle

Found by a model tester.

**How it showed.** About half of 200 files still had a writer after a signal handler had raised during their open or
close.

**Cause.** The exception discarded the result of a completed open, or a close that had not started.

**Fix.** The handle exists before the open, and closes itself when it is collected.

**Test.** `permissions/python_interrupt_leaks_handle` in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.
