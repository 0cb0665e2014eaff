# WRONG13: the library logged into the application's standard output

Found by a model tester.

**How it showed.** A program that copied a file to standard output and was suspended for 25 s had a warning in the
middle of its data.

**Cause.** The library used spdlog's default logger, which writes to standard output.

**Fix.** libfairfs.so has a private definition of that logger, on standard error. It covers every log call in the
library, and leaves the application's own spdlog untouched.

**Test.** `metadata/library_warning_corrupts_standard_output` in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.
