# HANG84: `put` and `get` crash under resource limits

- **Found by** a model tester. Under `ulimit -v` of 2 GB, a copy of 600 small files died of SIGSEGV. Under `ulimit -u`, a stream aborted.
- **Cause.** The stacks of 256 threads took the address space. `std::async` throws if it cannot start a thread.
- **Fix.** Those stacks take at most an eighth of the limit. A stream's chunk that gets no thread runs on the calling one; that was checked only in a one-off run.
- **Test.** `test_copy_of_many_files_fits_an_address_limit`.
- **Cost.** Under a limit below 16 GiB, fewer files are copied at once.
- **Still open.** A failed allocation aborts, as for a large file under 300 MB (`test_copy_without_memory_exits_with_an_error`). `Buffer::Allocate` and the event loops have no way to report one. That change was not tried.
