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

## Fault tests of commit dcd51d5f

A model that had not written the code tested real processes in network namespaces, on Linux 7.3 at a load average of about 100. The faults were kills, pauses, remounts,
and one-way, two-way, lossy and resetting partitions, mostly of 0.3 to 8 s. No daemon crashed and no call hung.

It found WRONG410: while a mount truncates a file that it has closed, or open only for appending, its `stat` can miss another client's acknowledged write. That needs no fault.

| Mechanism | Load | Faults | Result |
| --- | --- | --- | --- |
| The leader's network threads | 1.18 million checked calls of 200 clients in one directory. A process with 50 of them was killed 273 times | 78, of the metadata servers and etcd | Right |
| Lookups and listings | 1.30 million reads through three mounts and the library, beside 74,557 changes of 11 kinds in busy and quiet directories. Each must see every state that was acknowledged or read before | 170, including those 78 | Only WRONG410 |
| Uncommitted changes | 320 lookups that were answered while etcd was paused with five changes pending; 448 afterwards | 32 pauses, 8 with a killed leader | Right |
| Write replies on I/O threads | 1.06 million writes of 32 processes to one file, a quarter of them under a timer signal. 0.60 million with `io_uring_setup` refused. `strace` saw such replies in 67 of 69 samples | 65, of which 17 ended the mount and 11 were remounts | Right |
| Kernel timeouts | 1.98 million calls of an ordinary user on two mounts, beside 2,543 changes of 19 kinds: modes, ACLs, exchanges, moved ancestors and others | 55, some of 24 s | Right |
| Handle recalls | 1,302 removed files with 40 earlier readers and one holder, read up to 20 s later. 72 more of an ordinary user, which lost their name, permissions or both, also after a recovery from an expired session | 35 random ones and an outage of 30 s; 5 scenarios for the 72 | Right |
| Partial maps | 168 disks and 2,715 to 3,514 groups. New clients made 1,408 reads and 384 overwrites of open files with all metadata servers dead | 16 outages, 10 beside a dead or unreachable storage server | Right; slowest call 2.0 s |
| Trash on flash | 239 files of 423 MiB beside bursts of 100 MiB, on 544 MiB of flash; 308 restores | 11, then a wiped and a dead server | Right |
| fsx, each operation on one of two mounts | 156,201 operations, with and without mappings and through io_uring, beside 1,000 runs of `migrate` | 63 | Passes |
| pjdfstest | 8,798 checks | None | Passes |
| SQLite in WAL mode | 927 transactions through one mount, and 568 through two | 12 | None lost or failed; integrity checks pass |
| Parallel HDF5 | 19 checkpoints of 4 ranks on two mounts, with OMPIO and ROMIO, with and without write-behind, read after `migrate` | 12 | Right |

The checkers of lookups, timeouts and writes each detected a planted early acknowledgement, and that of recalls the 14 files that a pause of 35 s had lost with its session.

Two first attempts missed their mechanism. A path from the root waits for the busy directory's commit, because only a lookup whose base is contended reads the committed state. And three runs of writers
left most replies on the loop: their size was exact, or their `O_DIRECT` writes were serial, without io_uring or after an open in the mount's first second. Those runs also passed, and are not counted.

Not tested: kernels before 6.5, a user's own mount, the recall of idle handles after 30 minutes, and trash on full hard disks. The map test did not record which files used groups or code sets outside a client's first map.

## Edits of fault and fairness tests after commit 0e91892

A model that had not written them read every removed or altered line of the audit, the fairness tests, the history checker and the simulator, and of all tests after dcd51d5f.

| Edit | Verdict | Reason |
| --- | --- | --- |
| The history checker accepts an unknown outcome beside a truncation | Was weaker; narrowed | It applied to every test, and needed no merge or move. Seed 40 of `--move-pressure` fails without any exception: [OTHER480](bugs/other480-retry-after-merge.md). |
| Three of four simulated disk failures end with the disk's return | Was weaker; restored | A restart after a failure had a quarter of its cases. The 294 seeds of the test suite run with `--no-disk-return` and pass. 72 further seeds have returns. |
| The audit uses `tests/harness` | As strict | The moved functions, timeouts and faults are the same. |
| The simulator repeats a scrub, and ignores a refused group move | As strict | Only after the leader has raised that group's floor, which needs migration. |
| It waits for audited stripes and drained chunks, and `--migration` omits the check of two flushed copies | As strict | These apply only to the new runs with migration. |
| Trap 9 drops reads in place of cutting a link | Stricter | A relayed read cannot pass it. |
| The expected failures LOSS12 and SHARE2, 7, 8 and 9 became passing tests; a limited reader's bound fell from 6 s to 2 s | Stricter | The streaming reader of SHARE2 now runs for 12 s beside the narrow writer, where its expected failure ran for 20 s. |
| Three fairness tests run 10, 4 and 10 seeds in place of 4, 1 and 3; the test of an overdraft's memory uses an old request | Stricter; as strict | The bounds are the same. A new request no longer gets an overdraft, which a new case checks. |
| The expected failure SHARE10 became a test with a bound of 3.75 s | **Weaker** | Holds: the seeks alone take 3.1 s. The admitted wait keeps the bound of 2 s. |
| The race of LOSS60 in the test suite runs outside the PID namespace | As strict | That form reproduces the bug. The former one is manual. |

The same model read the latest fixes, and tried them on real processes at a load average of over 100.

| Fix | Result |
| --- | --- |
| Truncations and sizes (efec9d5c, b7b0b0a0) | No mistake found. 187 tests of the mount and its scripts for truncations and sizes pass. 426 truncations beside three processes in `stat` gave no wrong size. `truncate` of a closed file takes 5 kernel requests in place of 3, and `chown` 3 in place of 2; `O_TRUNC`, `ftruncate` and appends take as many as before. The medians of three alternating runs were 7.4 to 9.3 ms for `truncate` (5.4 to 8.1 before), and 19 to 22 ms for `O_TRUNC` on both sides. |
| Possible appends (edb58136) | No mistake found. The scripts of LOSS50 pass. |
| Group services (8ff05bb9) | A [regression](bugs/wrong29-munge-and-ldap.md), fixed: with `files sss` and no daemon, a denial became a wait. |
| `find --damaged` (89723950) | 235 runs beside migration, a wiped server, a dead one, two drains and their replacement named no healthy file, with the codes 4+2 and 1+2. Its confirming map can be 1 s old, so a base in a newer code set could be named in that second; this was not seen. |

## Disk returns, `migrate` and administration, at commit d8321eb6

A model that had not written the code tested real processes on one machine. It found no loss, wrong data, crash or leak.
It found OTHER470, which a0ec6168 fixes: `status` said that a failed disk had not reported after its move to another server.

| Part | What ran | Result |
| --- | --- | --- |
| Disk returns | Five servers with two hard disks and a divided flash drive, all behind `FaultDisk`. 174 scenarios: 36 old images; blank, foreign and swapped disks; one partition, two drives, a server's or all; flapping; hangs; during a repair, drain or maintenance. Beside them 37 kills and 49 pauses. In 10 more, a disk did not go offline within 8 s | 27,181 reads matched a model of 38,021 writes and 5,902 truncations, beside 4,054 runs of `migrate`. No call failed |
| Scripted returns | An old image as the only copy online; after `accept-loss`, a drain or a restore; unreadable at the start | Right |
| Leaks | 12 disks of one server: 120 logged failures, and then 180 refused attempts | Descriptors and memory level off |
| `migrate` | 4,666 rounds of writes and truncations in sparse files. Each of three runs ended with two wiped servers | A second `migrate` never encoded a byte; no sampled range was lost |
| Group reuse | 224 rotating checkpoints of 12 files, with 5 kills | Right; 107 groups after 78 checkpoints and 129 at the end |
| `top --sources`, monitor | Control characters, markup and invalid UTF-8 in names; a user and a node key; 409 samples during disk faults | Names stay text; both callers are refused. The page was not rendered |
| Manual | A hand-written cluster file and 26 variants; imports of 3,097 entries, interrupted, in parts and beside kills; a trash restore; a maintenance; bad input | `rsync` finds the trees equal, except for the documented omissions; errors name their cause |

The checker detected a planted difference. One of the five runs of returns and one of `migrate` used a0ec6168. Two limits showed:

- The delay before a disk is opened again also applies while groups wait for that disk. After two flash drives had failed together, one for the third time, writes waited 17 s.
- During a maintenance, `migrate` of a group with one copy waits 5 minutes and then fails, and `status` says that a second copy is being made.

## The last fixes, at commit be60a179

A model that had not written four late fixes read them and tried them. It found no loss, wrong answer or regression, and one older miss of a share.

| Fix | Reading | Runs |
| --- | --- | --- |
| Held ranges of a seal (99f9866d) | Each step only extends or merges ranges, also across pages, for evicted ranges and beyond 4,096 ranges | 700 new simulator seeds of `--move-pressure` pass: 300 plain, 300 with `--flash` and 100 with `--migration`. The planted `seal-forgets-range` fails 8 of 10. Three benchmark runs with kills, a pause and a power loss had 10, 55 and 59 moves and no mismatch in their samples. A one-off script compared every byte after 58,477 writes in 8 runs with kills, pauses and a drain. Two began with 5,400 separate units in one object, and four migrated the file meanwhile. All were right, and 7 had moves |
| Growing windows and overdrafts (cde08ac2) | A window stays within its initial 16 MiB, and the limit on admitted bytes is unchanged | 96 clients with 384 MiB in flight to four disks, beside a light reader and a light writer, with a pause, a slow disk and a restart, at real-time priority. The light jobs kept their rates and waited at most 1.4 s (1.6 s on dcd51d5f). A server's anonymous memory peaked at 257 MiB (189). The heavy job got 37 MiB/s (47), and 494 of its requests reached a timeout of 15 s (none), in one run each. Without faults on six cores, it got 46 and 36 MiB/s, and 35 and 40 with the client's change reverted |
| Replies in the same turn (058f0b57) | Only the time of a send changes. A flush still waits for earlier writes | The audit's [repetition](audit.md#repetition-on-be60a179) has power losses. Its disks are modelled, so no run isolated this fix |
| The size of an urgent append (20e09a51) | No mistake found | No run of its own |

**SHARE490, open.** 96 clients of one job with 8 MiB each in flight to four disks of 48 MiB/s get 76% of their share, also on dcd51d5f. The same processes in two clients get 95%.
Beside two light jobs they get 38%, or 37% with the client's change reverted, and the disks are 44% busy. Each figure is one run at real-time priority on 12 or 14 cores.
The likely cause is that a deferred write is sent again with its payload after at most 150 ms, here about 40 times.
At normal priority on a loaded machine, both builds fell to under 7% of the share, the light jobs waited for tens of seconds, and disks without a fault were marked down.

Three observations were not explained:

- In two of the runs with migration, one `fairfs migrate` beside the writers and a narrow job reached the script's timeout of 30 s. With a longer timeout, the longest took 21 s (19 s on dcd51d5f).
- Nine writes of one benchmark run waited up to 31 s for about as long as a restarted server took to register. Its kill came 5 s after the pause of another server.
- One run with 96 clients gave `ENOSPC` while it drained its requests, after 2 GiB of copies on 2.7 GiB of disks.
