# OTHER470: `status` often said that a moved disk had not reported (fixed)

- **Found by** a tester of [returning disks](../disk-return.md), in 6 to 33 of 40 samples. The data was served correctly.
- **Cause.** The first server kept reporting the failure of the old incarnation, which replaced the leader's record of the last contact with the new one.
- **Fix.** A failure report replaces only the contact of its own incarnation.
- **Test.** `storage/moved_disk_flickers_in_status`.
