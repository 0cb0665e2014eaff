# WRONG615, HANG608, HANG609: the trash kept space that writes, migrations and repairs needed

- **Found by** model testers.
- **How it showed.** `ENOSPC` for 10 s after a true one, and from `fairfs migrate` (WRONG615). A rebuild stopped on hard disks full of trash (HANG608). While entries expired each second, writes on full disks waited without end (HANG609).
- **Cause.** "Nothing left to delete" was one flag with a timer for all disks. Only the leader's own errors started a reclaim, and free flash hid a full pool. Each expiry restarted the wait for earlier deletions.
- **Fix.** A refusal names its disks, and is final only after a later pass has found nothing on them. A migration that `fairfs migrate` has started asks the leader for space after five failed attempts. The reports show which repairs of chunks or groups lack space. Expiry has its own class.
- **Tests.** `TrashReclaimerTest`, and the seven scripts of these ids.
- **Cost.** While there is trash, a true `ENOSPC` waits for a pass: about 0.1 s, and the first one on a disk reads all entries.
