# OTHER57: a SIGKILL of a starting mount's cgroup leaves `fs.fuse.max_pages_limit` raised (open)

- **Found by** a model reviewer, in [the journal of HANG26](hang26-killed-mount-leaves-page-limit.md).
- **Cause.** The process that restores the value is killed with the mount. The value is raised only while the mount starts.
- **Why it stays.** No process is left to restore it, and a later mount cannot tell the value from a site's own 8192. No fix was tried.
- **Test.** `KnownIssueStaysRaisedAfterSigkillOfBothProcesses`, with a file in place of the setting.
