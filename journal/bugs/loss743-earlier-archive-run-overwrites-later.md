# LOSS743: an earlier `--archive` run overwrote a later run's copy

- **Found by** a model tester, before any release had it. The source was replaced while a slow run copied it, and a second run copied the new version. The first then published the old version, or the new contents with the old mode.
- **Cause.** A fix of [OTHER604](other604-concurrent-archive-copies.md) repeated a copy whose temporary file the later run had removed, with the descriptor and attributes of the first attempt.
- **Fix.** Each further attempt looks the source and the destination up by name, and keeps a destination that is current.
- **Test.** `clients/earlier_archive_copy_restores_old_version`, also with `--in-place`.
- **Cost.** A file with hard links has only one attempt, and is reported as failed.
