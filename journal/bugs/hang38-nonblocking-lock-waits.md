# HANG38: `F_SETLK` waited for another owner's buffered data

- **Found by** a model tester. A refusal took 25 s, while the holder's mount flushed the data of a killed process in a limited job.
- **Cause.** The check of [WRONG8](wrong8-lock-held-after-call.md) waited for the unlocks of all closed descriptors of the file.
- **Fix.** The notice names the conflicting lock, and the mount waits only for a release of its owner.
- **Test.** `test_refusal_does_not_wait_for_flush_of_another_owner`.
- **Cost.** A notice has a new field. A call still waits if the killed process had the conflicting lock, or if it is made on that process's own mount.
