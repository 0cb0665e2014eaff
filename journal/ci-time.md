# The time of CI

**Problem.** `.ci/run` took 34 minutes on 32 cores, before flash pools and migration added their tests. It was bound by CPU until the integration tests began.

| Step | Cost | Change | Why it loses nothing |
| --- | --- | --- | --- |
| Unit tests under ThreadSanitizer | 12,700 core-seconds, beside 5,300 under AddressSanitizer and 2,700 in release | Only test files in `src/` that use threads, an event loop or RocksDB are built and run | The others run on the single-threaded fakes. AddressSanitizer still runs them all |
| clang-tidy 14 | About 20 s for `metadata/inodes.cc`, of which 6 s parse it | clang-tidy 22, which does not match inside system headers: 7 s | Every check of version 14 stays on. Of the checks that are new since, nine are off |

**Not done.** A precompiled header of the standard library, Abseil, fmt and spdlog saved 21 to 31% on four files. With it GCC 12 gives false `-Warray-bounds` warnings,
and clang-tidy needs a build directory of its own. Unity builds need every name in an anonymous namespace to be unique in its component.
