# LOSS27: a restore that was never attached deleted newer files

**Found by** a model tester. An older backup was restored by mistake, and the disks erased the files that only the newest had.

**Cause.** The leader answered the scan for orphans before `metadata attach`.

**Fix.** It names no file until then.

**Test.** The tester's script.
