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
