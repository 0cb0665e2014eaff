# LOSS31: a transient read error during a repair left one copy

- **Found by** a model tester. A sector of the source failed for 0.5 s. The new member stored it as lost, and the source's later crash gave `EIO`.
- **Cause.** Only a read or the weekly scrub fetched a lost piece again.
- **Fix.** A synced member asks the other for its lost pieces within a second, and then at growing intervals of up to 10 minutes.
- **Test.** `RepairTest.BlockThatTheSourceCouldNotReadIsFetchedLater`.
- **Cost.** A block that is lost for good is requested every 10 minutes. `status` [shows lost pieces](wrong111-healthy-with-lost-pieces.md).
