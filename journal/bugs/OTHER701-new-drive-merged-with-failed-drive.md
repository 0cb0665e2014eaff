# OTHER701: half of a new flash drive was listed with the failed one

**Found by** a model tester.

**Symptom.** A divided drive was replaced with one of the same size. While only its first partition had been repaired, `status` paired the old second partition with
the new first one, and `disk drain` of the old id removed half of the new drive.

**Cause.** `ListDrives` guessed which partitions belong together, from their modes, states and ids. The modes change during a repair.

**Fix.** A server opens all partitions of a drive together, and now gives them one incarnation, which the map already stores. `ListDrives` matches by that. It guesses only for a partition that
missed an opening or has been down since an earlier release, ranks `is_up` above the mode there, and never puts two partitions of one slot in a drive.

**Tests.** `HealthTest.PartitionsOfOneOpeningStayTogetherInEveryState`, and `tests/finds/scripts/operator/test_new_drive_is_merged_with_failed_drive.py`.

**Cost.** None; no format changes.
