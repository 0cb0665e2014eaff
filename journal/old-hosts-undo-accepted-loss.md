# Hosts whose loss was accepted undid it

**Found by** a model tester. Two such hosts booted before the survivor, served the old names, and made the disks erase every newer
file.

**Cause.** They were a majority with their original directories, and nothing asked the disks.

**Fix.** Heartbeats carry the stamp of the last restore that each disk has seen. A metadata server with a lower one confirms no
etcd log and serves no request. The disks refuse it, and the scan for orphans names the stamp.

**Test.** `MetadataFromBeforeARestoreServesNothing`, and the tester's script.

**Cost.** None measured.

**What remains.** Until a storage server reaches them, such hosts serve the old names, and changes to those are lost.
