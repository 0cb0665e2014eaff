# OTHER30: the manual's step for a drained server made the cluster file invalid

- **Found by** a model tester, who deleted all disks from the entry of a drained server. Every command then refused the file.
- **Cause.** The manual's sentence about drained disks could be read as covering drained servers.
- **Fix.** The manual says to keep that entry unchanged, and the error names the case.
- **Test.** None, because only text has changed.
- **Cost.** None.
