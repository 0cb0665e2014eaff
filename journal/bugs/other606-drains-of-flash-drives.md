# OTHER606: `disk keep` lost half a drive, and a drain was refused for a code without data (fixed)

- **Found by** model testers.
- **Cause.** The leader removed each partition as soon as it was empty. The check of a drain counted the stripes of all tables together.
- **Fix.** A partition is removed only when no other partition of its drive is active or holds data. The check skips a table without data.
- **A flash drive that was added during the upgrade of an all-flash cluster** formed a pool of its own, because releases without pools had not recorded the kinds of their disks, and unknown counted as a hard disk.
  Now the first old disk that registers gives its kind to the others, until they register. A new flash drive without a `pool` waits for that disk. If no old disk ever returns, it needs a `pool`.
- **Tests.** `restore/disk_keep_loses_a_partition`, `restore/drain_is_refused_for_a_code_without_data`, `dependencies/new_flash_drive_of_upgraded_cluster_stays_unused`
  and `MembershipControllerTest.FlashDriveThatIsAddedDuringAnUpgradeJoinsTheOldFlashDrives`.
