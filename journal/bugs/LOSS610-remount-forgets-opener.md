# LOSS610: `remount` forgets who has opened a descriptor

**Found by** a model tester. After a `remount` and a lost lock, the unlock discarded another user's stores, or kept stores that then replaced the next holder's data.

**Cause.** `OpenFileTable::Save` omitted `MountHandle::opener`, so each restored handle belonged to uid 0, and `LostLockStores` selects handles by uid.

**Fix.** The uid comes from `SavedHandle::caller`, which earlier releases save too. The opener's thread, `has_hidden_write_flags` and `append_end` are now saved as well.

**Test.** `mount/remount_forgets_opener_of_descriptor`. The fix costs nothing.
