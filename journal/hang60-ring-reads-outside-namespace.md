# HANG60: io_uring reads from outside the mount's PID namespace are slow (open)

- **Found by** a model tester, in the unreleased third fix of [WRONG69](wrong69-io-uring-short-read.md). On a heavily loaded machine, 300 reads took 2.7 s in place of 6 ms.
- **Cause.** The mount answers their polls with no events until io_uring leaves the read to a worker.
- **Why that fix stays.** Without it such a reader gets repeated bytes. No other fix was tried.
- **Test.** `mount/ring_reads_outside_namespace_are_slow`, which is expected to fail.
