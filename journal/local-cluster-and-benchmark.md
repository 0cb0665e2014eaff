# Local clusters and the benchmark

## Addresses of a local cluster
Several clusters must start at once, and a stopped one must get its ports back, because etcd stores its peers'
addresses. Probing for free ports leaves a race until the daemon binds, and a lock file protects nothing while the
cluster is down. Each cluster therefore takes a random address in 127.0.0.0/8. The two other options were not built.
`cluster up` with four storage servers took 2.0 s (one run).

## Rejoining etcd members
An etcd member that restarts from an old directory can lose an acknowledged write. Replacing the member at every
start is safe, but needs a quorum of the others, which a full restart lacks. For that case an empty directory cannot
be told from a first start, hence the explicit `--bootstrap`; and a copy is recognized by the inode number and
change time of a file, which no copy preserves. A block-level rollback during a full restart still goes unnoticed.

## One handle for each emulated process
One handle for each client would need 64 times fewer opens. But service notes belong to a handle, so sharing one
would give the scheduler information that real ranks lack. In one 12 s run of `main-job.toml`, at 3,739 MiB/s in
all, the benchmark with its clients used 4.1 cores, the storage servers 16.6, and metadata and etcd 1.1.

## Size of the demo
That run took 45 s in all for 12 s of measurement, with 13 minutes of system time, and wrote 73 GiB of disk pages
before timing. The demo therefore stops at 32 servers: 27 s in all for 15 s of measurement (one run).

## Sparse files and the disk model
`cluster up` creates sparse disk files, so that four disks of 32 GiB fit on any machine. A cluster file allocates them unless it says
`sparse = true`: the store counts a file's whole size as capacity, so its writes would fail on a full host.
The disk model delays I/O, so that the scheduler can be measured on memory against a known limit. It is off unless a workload,
`--disk-model` or `model` asks for it. Neither default was chosen by a measurement.

## Mistakes
- `host = "oss1:7100"` was accepted, because the colon made it look like an IPv6 address.
- The logs of a run were silently not kept: `std::filesystem::copy` skips a directory's entries if it is given any
  option but `recursive`.
