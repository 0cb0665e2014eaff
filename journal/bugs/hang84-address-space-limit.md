# HANG84: `put` and `get` crashed under resource limits

- **Found by** a model tester. Under `ulimit -v` of 2 GB, a copy of 600 small files died of SIGSEGV. Under `ulimit -u`, a stream aborted. Under 300 MB, a large file aborted, and left a `.part` file.
- **Cause.** The stacks of 256 threads took the address space. `std::async` throws if it cannot start a thread. Nothing handled a failed allocation.
- **Fix.** The stacks of each thread pool take at most an eighth of the limit. A stream's chunk that gets no thread runs on the calling one; that was checked only in a one-off run.
  A copy reserves address space: 8 MiB for each thread, up to 64 MiB, and all of that for a file of over 1 MiB. A failed allocation releases some of it and cancels the copy, which removes its temporary files. Without a reserve, the command exits with 1 at once.
- **Failed attempt.** With only that, 2 of 28 copies died of SIGSEGV, probably in jemalloc's setup of a new thread; that was not traced. Under a limit below 4 GiB, the program now uses one arena and no thread caches.
- **Measured.** Of 60 copies of 64 MiB under limits of 150 to 324 MiB, 37 succeeded, 23 exited with 1, and none left a file. Before, each such copy that was tried from 180 to 340 MiB crashed.
- **Second find.** A model tester found `.part` files under `ulimit -d`, which the thread counts ignored, and copies of 1 byte that failed for a fixed reserve of 64 MiB. Both are fixed.
  A reserve of a quarter of the free address space failed: copies of 64 MiB left `.part` files at 4 of 26 limits.
- **Third find.** 11 of 400 copies under 180 to 220 MiB still left a `.part` file. A trace showed that jemalloc leaks a 4 MiB extent whenever it then gets no 6 MiB for its metadata, so releases of 2 MiB used up the reserve.
  Each further failure of a thread now releases twice as much, up to 16 MiB. None of 720 copies under 180 to 300 MiB left a file.
- **Tests.** `test_copy_of_many_files_fits_an_address_limit`, `test_copy_of_many_files_fits_a_data_limit`, `test_small_copy_needs_no_large_reserve` and `test_copy_without_memory_exits_with_an_error`.
- **Cost.** Under a limit below 16 GiB, fewer files are copied at once. Below 4 GiB, allocations of daemons are slower too; not measured. Even a small copy needs some reserve.
- **Still open.** A library may not replace its program's new-handler, so a failed allocation aborts there (`test_library_without_memory_raises_an_error`). The event loops have no way to report one. That change was not tried. A command that exhausts its reserve exits without its cleanup.
