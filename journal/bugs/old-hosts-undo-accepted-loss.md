# LOSS26: hosts whose loss was accepted undid it

**Found by** a model tester. Two such hosts booted before the survivor, served the old names, and made the disks erase every newer
file.

**Cause.** They were a majority with their original directories, and nothing asked the disks.

**Fix.** Heartbeats carry the stamp of the last restore that each disk has seen. A metadata server with a lower one confirms no
etcd log and serves no request. The disks refuse it, and the scan for orphans names the stamp.

**Test.** `MetadataFromBeforeARestoreServesNothing`, and the tester's script.

**Cost.** None measured.

**What remains.** Beside storage servers that have missed the accepted loss, such hosts still serve the old names: [LOSS80](loss80-old-hosts-with-their-storage-servers.md).

**A regression of this fix.** A model tester found that a restore which was never attached disabled the complete original metadata,
because disks recorded the stamp when they registered. They now record it, and start to serve, only once the map has groups and none is
detached. `test_original_metadata_serves_after_an_unattached_restore` shows it.
