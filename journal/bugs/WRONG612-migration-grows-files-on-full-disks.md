# WRONG612: files of 1 to 4 MiB grew as they migrated

- **Found by** a model tester. An idle cluster with the code 4+2 went from 78% to 94% full, and writes gave `ENOSPC`.
- **Cause.** `WouldCrowdPool` took any file over 1 MiB for full stripes. But each segment is a base of its own, with cells of at least 1 MiB, so a short one becomes three copies.
- **Fix.** An automatic attempt states the bytes of the replicas and chunks that it frees. The leader refuses it if its chunks are longer, its groups are in the same pool, and one of
  its target disks is 75% full. `WouldCrowdPool` remains as a hint, by the segment's length, so that such objects do not fill the workers' backlogs.
- **Tests.** `MigrationScenario.ColdDataThatWouldGrowStaysOnCrowdedDisks`, `limits/test_migration_fills_idle_cluster.py` and `applications/test_migration_of_medium_files_fills_disks.py`.
- **Cost.** On such disks the first MiB of every file keeps two copies. `fairfs migrate` still encodes data that grows. `df` still counts free space by k/(k+m).
