# The time of CI

**Problem.** `.ci/run` took 34 minutes on 32 cores, before flash pools and migration added their tests. It was bound by CPU until the integration tests began.

| Step | Cost | Change | Why it loses nothing |
| --- | --- | --- | --- |
| Unit tests under ThreadSanitizer | 12,700 core-seconds, beside 5,300 under AddressSanitizer and 2,700 in release | Only test files in `src/` that use threads, an event loop or RocksDB are built and run | The others run on the single-threaded fakes. AddressSanitizer still runs them all |
| clang-tidy 14 | About 20 s for `metadata/inodes.cc`, of which 6 s parse it | clang-tidy 22, which does not match inside system headers: 7 s | Every check of version 14 stays on. Of the checks that are new since, nine are off |

**Not done.** A precompiled header of the standard library, Abseil, fmt and spdlog saved 21 to 31% on four files. With it GCC 12 gives false `-Warray-bounds` warnings,
and clang-tidy needs a build directory of its own. Unity builds need every name in an anonymous namespace to be unique in its component.

## From 3,127 s

That cold run included a script that hung for 420 s ([C7](bugs/c7-forked-worker-misses-sigterm.md)). Warm, lint took 157 s, the C++ tests 342 s, the integration tests 906 s and the
scripts 357 s. So the four builds take about 1,140 s. The parts below were measured on a loaded machine, and no cold run was: the last column is an estimate, and sums to about 2,300 s.

| Step | Measured | Change | Estimate |
| --- | --- | --- | --- |
| Builds | A file spends 7 to 9% of its time in garbage collection, and 2.3 s on library headers | A larger minimum heap for GCC, and one precompiled header in the sanitizer builds. 23 sample files without sanitizers took 206 core-seconds instead of 254 | 990 s |
| Lint and C++ tests | The tests need 6,300 core-seconds, but one shard takes 287 s, and a cold ctest starts it late | The simulations start first. Lint runs beside them at the lowest priority | 370 s |
| Integration tests | 7,700 worker-seconds at a load of 100 to 180. `test_released_cluster.py` took 527 s on one worker, and started late | One worker for each archive (282 s at most), a [faster guest](flaky-tests.md#the-emulated-guest), and the order of `tests/harness/long_tests.txt`. Eight workers then took 899 s for 6,900 worker-seconds | 640 s |
| Scripts | 4,700 worker-seconds | The same order, which kept eight workers 98% busy | 300 s |

No check was removed, and the numbers of workers are unchanged. **Not done:** the portable build compiles `store` and `disk`, which it does not link (440 core-seconds). The tests
of `tests/formats` have one thread, but are built and run under ThreadSanitizer (about 700).
