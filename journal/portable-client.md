# A client for other distributions

**Problem.** The only package needed glibc 2.36 and 87 libraries, and installed etcd on every node. Compute nodes run RHEL 8 (glibc 2.28) and 9.

**Choice.** `scripts/package.sh --portable` builds the client alone with conda-forge's GCC 12 and its sysroot, which is AlmaLinux 8.9's glibc. The archive has 7.7 MB,
with 22 small libraries in `lib/fairfs`. The RPM holds the same files. The Debian package is split in two, and only the server's needs etcd.

| Option | Why not |
| --- | --- |
| The whole program | It needs gRPC, and a RocksDB four major versions newer than the servers' |
| A static link on Debian | Debian's archives are compiled against glibc 2.36, and a static glibc cannot use the site's user database |
| One shared libstdc++ from conda-forge | An application that has already loaded RHEL 8's could not load `libfairfs.so` |

So the library has libstdc++, fmt, spdlog and toml++ compiled in and hidden. Abseil has no static build there. Its release 20220623 needs only `GLIBCXX_3.4.21`
in the parts that the client links, so it runs on whichever libstdc++ the process has. The shared spdlog needs 3.4.30.

**Surprises.**
- conda's libraries contain the path of their environment. libmunge would have looked for its socket there, and libfuse would have *run* `fusermount3` from there.
  `bundle_libraries.py` rewrites those strings, and a test fails if the archive contains the build's path.
- The sysroot's kernel headers are of Linux 4.18, so the build uses Debian's.
- glibc 2.28 lacks six functions or constants that the client used. Four are now plain system calls or numbers, and two are done without `posix_spawn`'s help.
- The portable client has libfuse 3.18, and Debian's has 3.14.

**Not tested.** No RHEL, SLES or Ubuntu kernel has run it, and no `rpm -i`.
