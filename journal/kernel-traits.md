# io_uring's offsets, and testing the kernel at mount time

## Problem

For a `FOPEN_DIRECT_IO` file, `fuse_direct_read_iter` and `fuse_direct_write_iter` pass an asynchronous call to `fuse_direct_IO`, which does not advance `ki_pos`.
io_uring then keeps the old file position (LOSS53) and continues a short read at its first offset (WRONG69). Linux 6.1.197 and 6.12.124 do so only with `O_DIRECT`.
One build of 7.3 always did, and a later one never does. Two guards guessed the affected requests from polls and submission queues, and chose the kernels by version.
They refused right calls (WRONG89), were slow (HANG60), and still missed cases.

## Options

| Option | Result |
| --- | --- |
| Keep the guards | About 400 lines. A false `EOPNOTSUPP` after a rewind on a kernel without the defect |
| No `FOPEN_DIRECT_IO` for any `O_DIRECT` open | Right offsets, because `generic_file_read_iter` and `generic_file_direct_write` advance them. Every kernel pays the costs below |
| **The same, only where a test finds the defect** | Chosen. A kernel without the defect behaves as before, minus the guards and one poll for each io_uring call |

The test (`kernel_traits.cc`) reads one byte at offset -1 from a file that exists only in the daemon. If the agent may not use io_uring, it assumes Debian's behaviour.
That also lets `test_mount_kernels.py` run the generic path on any kernel.

## What the generic path costs, from the source of 6.12

- Writes hold the inode's lock exclusively, and one such descriptor ends the parallel writes of all others.
- `fcntl` can clear `O_DIRECT`, as `dd` does for its last block, and the descriptor then uses pages. The mount drops the pages that such a write has filled.
  A partly filled last page is locked until the reply, so it is dropped afterwards. `fuse_fill_write_pages` ends a request after a partly filled first page, which would split
  an append or a stripe unit, so a request of that shape gives `EINVAL`.
- `MAP_SHARED` succeeds on 6.1, whose direct reads and writes ignore dirty pages. So the mount writes the range back first.
- It does not help a descriptor that gets `O_DIRECT` from `fcntl`, or any plain descriptor of a kernel that always has the defect. There io_uring gets `EINVAL`, also for calls that
  would have been right. The caller is identified by its system call, or by io_uring's poll if it is untraceable. A linked request that runs on the return path of another call is missed.

## Private mappings on 6.1

Before 6.6 a direct write leaves the file's pages, so a private mapping kept the old bytes after a write through the same mount. The mount now drops them if the test
cannot make a shared mapping, which came with the same series of patches.

## The guest

`test_debian_kernel` boots Debian's kernel with only a loopback interface and runs `kernel_checks.py`. It took 57 s at a machine load of about 100.
The previous mount fails 4 of its 9 checks there. pytest itself is too slow there. The kernel is unpacked into the build directory, so the host's boot set-up is unchanged.

Its clock counts instructions ([why](flaky-tests.md#the-emulated-guest)).
