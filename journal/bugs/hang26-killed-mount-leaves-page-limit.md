# HANG26: a killed mount leaves fs.fuse.max_pages_limit raised

**Found by** a model tester, who saw the value 8192 after a mount had hung and been ended.

**Cause.** Only a destructor in the mount's process restored the value.

**Fix.** A child process in its own process group restores it when a pipe from the mount closes. It holds the lock until then. A SIGKILL for both processes, as for a whole cgroup, still leaves the value raised.

**Test.** `RaisedPageLimitTest.IsRestoredAfterSigkill`.
