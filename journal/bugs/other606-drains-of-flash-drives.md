# OTHER606: `disk keep` lost half a drive, and a drain was refused for a code without data (fixed)

- **Found by** model testers.
- **Cause.** The leader removed each partition as soon as it was empty. The check of a drain counted the stripes of all tables together.
- **Fix.** A partition is removed only when no other partition of its drive is active or holds data. The check skips a table without data.
- **Still open.** A flash drive that is added during the upgrade of an all-flash cluster forms a pool of its own, and stays unused until its entry has `pool = "capacity"`.
- **Tests.** `restore/disk_keep_loses_a_partition` and `restore/drain_is_refused_for_a_code_without_data`.
