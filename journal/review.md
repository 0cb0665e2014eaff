# Newcomer review

A model that had not written the code reviewed it for duplication, dead code, size, names, dependency order and
agreement with the manual.

Scripts checked every source file for repeated line runs, names defined twice, declarations without a use, long
functions, includes against the component order, and the words in identifiers. They also compared the manual's
identifiers and options with the code. About a quarter of the product code was read: most of `metadata`, `cli` and
`cluster`, and parts of `rpc`, `client`, `bench`, `fuse`, `replication`, `store` and `security`. The scheduler and the
disk engine were changing, and had little more than the scripted checks.

## Found in order

- No include goes against the order in `CMakeLists.txt`.
- No six lines repeat exactly. Runs of the same shape are lists of constants, fields and options.
- No function reached 70 lines, and no source file 400.
- Only `rpc/stop_signals.cc` uses `signalfd`.

## Fixed

| Finding | Change |
| --- | --- |
| Five versions of "cancel callbacks when the owner is destroyed" | `common/lifetime.h` |
| Five versions of "run the loop until this call completes" | `rpc/blocking_call.h` |
| `ClusterProbe` and `AdminClient` were both blocking clients of the leader | `cluster/admin_client.h`, and pure checks in `cluster/readiness.h` |
| Two runners of parallel tasks that stop at the first error | `common/parallel_tasks.h` |
| Two functions `EscapeText` with different output; that of `top` passed DEL through | `cli/path_text.h` |
| The job name limit was defined twice | One constant in `protocol` |
| `bench/report.cc`, `bench/cluster_control.cc`, `cli/client_connection.cc` and `security/cluster_key.cc` each had two responsibilities | Split |
| `client_benchmark` and a test program were built in `src/client` | Moved to `tools` and `tests/integration` |
| The build silently skipped a missing component | It fails |
| Two unrelated classes `fairfs::ProcessExecutor`; functions named `Account`, `Continue`, `Overlap` and `LosesServer` | Renamed |
| The manual omitted the audit, the fuzzers, `top --interval` and `mount --foreground`, gave the wrong connection limit for metadata servers, and contradicted itself on file sizes after a restore | Corrected |

## Open

- `SchedulerOptions::is_placement_enabled` and `DiskEngine::GetJobCounters` are used only by tests.
- `metadata/test_processes.h` repeats etcd's arguments from `cluster/etcd_member.cc`, which is later in the dependency order.
- `MakeJobId` also serves as the hash of directory entry names, so it is part of the metadata format.
- `client/transfer.cc` holds the base class, reads and writes, and is the next file to split.
- Errors are propagated both with `FAIRFS_RETURN_IF_ERROR(result)` and with `if (!result) return ForwardError(result)`.
- Four C++ test files create temporary directories themselves.

## Test edits after commit 194a538

A model that had not written them judged each edit to an existing test or benchmark, and read the new product code.
Edits that only add cases, follow a renamed interface or shard a test program are left out.

| Edit | Verdict | Reason |
| --- | --- | --- |
| `SharesRecoverAfterServerRestarts` takes its minimum from the repair's activity | Was weaker; now stricter | An endless repair would have passed at 0.2. The former bounds are back, and it also runs with faulty notes. |
| `DebtKeepsItsCostWhenTheShareDropsAndOvershoots` lost its overshoot | **Weaker** | Intended: a fourfold overshoot now forgives 69% of a debt. A new case pins that. |
| A debt may get a quarter longer when the share falls | As strict | It pins the new rule. |
| The simulator's latency check lets a read with a hole wait 20 s if a client died with the file open | **Weaker** | Holds: a dead writer cannot be told from a paused one. It exempts any hole of that file, although only those in the last writes must wait. |
| The test of parallel extending writes gives two writers five attempts | **Weaker** | Holds: the kernel's size now stays exact until a writer has waited once. Eight writers get one attempt, as before. |
| A create takes under 2.5 requests instead of 4.5, with retries | Stricter | A retry covers an expiry of the leases. |
| The write queue's order test | As strict | It pins the new order. |
| The tests of damaged pages also damage the parity | As strict | One damaged block is now restored, which new cases check. |
| The fairness simulation closes its input files | As strict | The benchmark does too. The bounds are the same. |
| The audit's last restart uses `--no-wait` | As strict | The next kill can still interrupt the merges. |
| The tests of an accepted loss and of an interrupted lock wait | Stricter | They check every member's log, and the exact exit status. |
| The benchmark's disk sizes, and the lower bound in their test | Stricter for 25 of 27 workloads | `main-job` grew from 72.8 to 73.6 GiB and `partitioned-processes` from 32.2 to 32.3. The others shrank. |

| Bug | Change |
| --- | --- |
| The default read-ahead limit ignored the cgroup of a batch job | The lowest limit of the process's cgroup and its ancestors applies |
| One `AcquireLeaseRequest` could make the leader look up two million handles in one task | At most 16,384 |
| `dlclose` could unmap the code of the buffer pool's detached threads | The library is linked with `-z nodelete`; no test |
