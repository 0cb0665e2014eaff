# OTHER480: a write that is retried across a merge, a move and a truncation has an unknown outcome

- **Found by** seed 40 of `fairfs_simulate --move-pressure`, the only one of 894 runs of all kinds that met it.
- **Cause.** It is the cost of the fix of [LOSS45](loss45-merge-restores-write-in-moved-unit.md). Only the first group can recognize the retry. After a move and a truncation, the client cannot tell
  whether the first attempt was visible, so a repetition might take effect twice. No data is lost, and no fix was tried.
- **The check.** The history checker at first accepted that error beside any truncation, in every test. That would have hidden the regression which the first fix of LOSS45 had.
  Now only the random runs accept it, and only if a truncation of the file, a merge and a seal all overlap the write. They do not check that the merge and the seal concern its group.
- **Test.** `KnownIssueWriteThatIsRetriedAcrossATruncationFails`.
