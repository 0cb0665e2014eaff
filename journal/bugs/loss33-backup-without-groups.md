# LOSS33: a backup without groups needed no attachment

**Found by** a model tester. After the mistaken restore of such a backup, one write made the disks delete every later file.

**Cause.** A cluster awaits `metadata attach` while it has a detached group, and this one had none.

**Fix.** The restore adds one.

**Test.** `test_backup_without_groups_awaits_the_attachment`.

**Cost.** None.
