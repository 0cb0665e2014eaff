# HANG84: `put` and `get` crashed under resource limits

- **Found by** a model tester. Under `ulimit -v` of 2 GB, a copy of 600 small files died of SIGSEGV. Under `ulimit -u`, a stream aborted. Under 300 MB, a large file aborted, and left a `.part` file.
- **Cause.** The stacks of 256 threads took the address space. `std::async` throws if it cannot start a thread. Nothing handled a failed allocation.
- **Fix.** The stacks of each thread pool take at most an eighth of the limit. A stream's chunk that gets no thread runs on the calling one; that was checked only in a one-off run.
  A copy reserves 64 MiB of address space. A failed allocation releases some of it and cancels the copy, which removes its temporary files. Without a reserve, the command exits with 1 at once.
- **Failed attempt.** With only that, 2 of 28 copies died of SIGSEGV, probably in jemalloc's setup of a new thread; that was not traced. Under a limit below 4 GiB, the program now uses one arena and no thread caches.
- **Measured.** Of 60 copies of 64 MiB under limits of 150 to 324 MiB, 37 succeeded, 23 exited with 1, and none left a file. Before, each such copy that was tried from 180 to 340 MiB crashed.
- **Tests.** `test_copy_of_many_files_fits_an_address_limit` and `test_copy_without_memory_exits_with_an_error`.
- **Cost.** Under a limit below 16 GiB, fewer files are copied at once. Below 4 GiB, allocations of daemons are slower too; not measured. Even a small copy needs the reserve.
- **Still open.** A library may not replace its program's new-handler, so a failed allocation aborts there (`test_library_without_memory_raises_an_error`). The event loops have no way to report one. That change was not tried.
