# LOSS611: a drained flash drive with a new partition table was formatted

- **Found by** a model tester. After a drain, the drive got a DOS or GPT table and ext4, and stayed in the cluster file. The next start overwrote the table and half of the file system.
- **Cause.** Partitioning tools leave one of the two labels. One label sufficed, the other was rewritten at once, and each partition checked only its own ends for zeros. An undivided disk rewrote its other superblock in the same way.
- **Fix.** Before any write, the first 512 KiB must hold only labels and zeros. Other bytes count as damage only without a boot signature, and if every partition has a superblock that is not retired.
  An undivided disk whose other superblock lacks the magic number is refused if it has a boot signature or is retired.
- **Test.** `test_repartitioned_flash_drive_is_formatted.py`, also with `--undivided`; the `RefusedUnchanged` cases of `DiskPartitionsTest` and `StoreDamageTest`.
- **Cost.** One read of 512 KiB when a divided drive is opened. A drive in use that gets a partition table by mistake is now refused until that sector is erased.
- **Missed at first.** A drive that was never drained keeps a superblock in every partition below the header of mdadm or mkswap, which counted as damage (`test_reused_undrained_drive_is_overwritten.py`, also with `--swap`).
  Now a divided drive is refused for any signature in `disk/foreign_signature.cc`, or for foreign bytes in more than one block. An undivided disk is refused for a signature beside its only superblock.
  Tests: `ForeignHeaderOnADiskInUseIsRefusedUnchanged` and `RaidHeaderBesideASuperblockIsRefusedUnchanged`. Cost: a flash drive with two corrupt blocks in its first 512 KiB is refused and not repaired.
- **Missed next.** sfdisk keeps the first 440 bytes, so both superblocks of an undivided disk stayed valid, and the table was erased as a stale copy. The first script zeroed those bytes, and now keeps them.
  Both blocks are now always searched for signatures, outside the bytes of a valid superblock. Tests: `test_dos_table_on_undivided_disk_is_overwritten.py` and `PartitionTableInAValidSuperblockIsRefusedUnchanged`.
  Cost: a torn superblock of over 510 bytes can resemble a two-byte signature by chance, and the disk is then refused.
- **Limit.** An unknown header of one block cannot be told from one damaged copy, which must be repaired. A program that changes none of the first blocks is not noticed.
