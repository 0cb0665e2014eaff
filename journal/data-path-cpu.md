# CPU time on the data path

## Problem

One server should take in 4 GB/s of 64 KiB writes and serve 300,000 small reads a second on 4 cores.
`perf` on `workloads/unthrottled-{write,read}.toml` shows where the time goes.

| Share of the servers' CPU time | Writes, after the change below | Reads |
| --- | --- | --- |
| Kernel | 68% | 57% |
| fairfs's own code | 18% | 31% |
| libc, mostly the copy into the log buffer | 8% | 3% |
| Checksums | 3% | 2% |

Wrong guess: that allocating and copying records in replication matters. The allocator takes 1.4% on writes, and no function
of fairfs exceeds 2.5%. On reads, the kernel spends 15% zeroing pages for socket buffers, and clock reads take 4%.

## tmpfs page activation

A quarter of the write profile was `workingset_activation` and spin locks, mostly under `folio_activate`: the second access to a
tmpfs page moves it to the active list. The benchmark's set-up made the first access, so the run paid for the second.
This is a cost of the test's disks, so removing it does not make the product faster.

| Option, 256 writes in flight, busy machine | MiB/s | Cores of both servers |
| --- | --- | --- |
| Before, four runs (one with the failed option below) | 2,670-2,891 | 6.2-6.6 |
| Huge pages through `MADV_COLLAPSE` | fails with `EINVAL` on this kernel | |
| The set-up reads each page back (since replaced by the mapping below), one run | 3,177 | 6.2 |

The activation left the profile, but an idle machine did not confirm the gain. With 1,024 writes in flight, three runs before the
change gave 1,889-2,465 MiB/s, and two runs after it, on another machine of the same type, gave 1,538-1,607. The runs did not
alternate, because the output of the alternating ones was lost. Reads went from 1,830-1,930 to 1,959-2,143 MiB/s.

## The 300 ms stalls

With 1,024 writes in flight the median was 2 ms and the p99 150-450 ms. There are two causes, and TCP is neither: `nstat`
showed no retransmission timeout.

- One shard saturates first, and in a closed loop nearly all requests then queue there: 1,024 at 7,000 a second are 150 ms.
  In one profile it was 98% busy and the other seven 55-78%.
- That shard's buffers grow. This virtual machine gets fresh memory from its host at about 100 MB/s for each thread, so the
  slow shard becomes slower. `MemoryReserve` now takes those page faults on a background thread.

Single 3 s runs of `unthrottled-write.toml`. They vary by about 15%, and this machine is slower than the one above.

| Option | MiB/s | p99 in ms |
| --- | --- | --- |
| A heap of huge pages, no reserve | 1,274 | 446 |
| 32 MiB for each shard, faulted in at the start | 2,087-2,317 | 157-204 |
| A reserve that grows in the background, under `perf` | 1,708 | 247 |
| The same with Reno in place of BBR (dropped) | 2,182 | 251 |
| The same with `TCP_NOTSENT_LOWAT` and a 256 KiB receive buffer (dropped) | 1,980 | 254 |
| The growing reserve, mapped disk files and busy polling | 2,561 | 154 |

jemalloc's heap uses huge pages too. In two runs of the main job that also differed in other ways, servers and clients took
18.3 cores with them and 20.6 without.

## Mapped disk files

| 64 KiB into a tmpfs file | us |
| --- | --- |
| `pwrite` | 10.0-16.6 |
| `memcpy` into a mapping | 4.1-5.0 |
| Non-temporal stores into a mapping (kept) | 2.6-3.1 |

The write fell from 14% to 5% of a shard's profile. Together with busy polling, random reads rose from 210,000 to 284,000 a second
for each server. This only lowers the cost of memory-backed disks; a real disk uses DMA. Sparse files keep `pwrite`, which can report a
full file system.

## One client

One client with 4 threads wrote 2.9 GB/s on 1.8 cores to 12 servers with sparse files, which allocate pages as they write.
With 24 servers and allocated files, the unchanged client writes 6.3 GB/s on 3.5 cores. The benchmark now uses those.

## Open

Two runs of nearly the same build, 16 minutes apart, took in 3.3 and 4.4 GB/s, with idle 64 KiB writes of 388 and 139 us. The
hypervisor's other load is the likely cause.

The copy into the log buffer takes 5-7% of a shard's time. Avoiding it needs block-aligned payloads on disk for `O_DIRECT`.
Loopback TCP takes 41-49%.
