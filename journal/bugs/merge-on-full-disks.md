# HANG24: overwrites kept a merge on full disks from ending

- **Found by** a model tester. After a restart of a full cluster, some groups served nothing while others were overwritten.
- **Cause.** A merge's records were refused while any group held a reservation, because the check left out the reserves.
- **Fix.** Only a backfill is subject to that check. The store's own limit bounds a merge.
- **Tests.** The tester's `test_overwrites_starve_merge_on_full_disks.py`.
- **Cost.** None.
