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
| The set-up reads each page back (kept), one run | 3,177 | 6.2 |

The activation left the profile, but an idle machine did not confirm the gain. With 1,024 writes in flight, three runs before the
change gave 1,889-2,465 MiB/s, and two runs after it, on another machine of the same type, gave 1,538-1,607. The runs did not
alternate, because the output of the alternating ones was lost. Reads went from 1,830-1,930 to 1,959-2,143 MiB/s.

## Open

- With 1,024 in flight, the median is 3-6 ms, the p99 is 130-340 ms, and the servers are partly idle. Candidates are
  admission control, retries after the space check, and waits for new files' layouts. None has been tested.
- etcd and the metadata servers take about 2 cores during this workload, most of it in etcd.
