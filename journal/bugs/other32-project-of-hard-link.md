# OTHER32: an empty project stayed charged for a hard-linked file

- **Found by** a model tester. The file had names inside and outside the directory when that became a project. After the removal of the inner name, writes gave `EDQUOT`.
- **Cause.** `DropLink` kept `Inode::project`.
- **Fix.** The removal of a name in the file's project charges the file to the project of a remaining name.
- **Test.** `operator/empty_project_stays_charged_for_hard_link` in tests/finds.
- **Cost.** The removal of one of several links reads two more inodes.
