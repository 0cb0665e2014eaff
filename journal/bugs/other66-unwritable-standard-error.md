# OTHER66: commands aborted if standard error was closed or full

- **Found by** a model tester.
- **Cause.** `fmt::print` throws after a failed write.
- **Fix.** The commands write their diagnostics to `std::cerr`, which does not.
- **Test.** The tester's `mount/unwritable_standard_error_aborts`.
- **Cost.** None known.
