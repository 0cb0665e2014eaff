# LOSS611: a drained flash drive with a new partition table was formatted

- **Found by** a model tester. After a drain, the drive got a DOS or GPT table and ext4, and stayed in the cluster file. The next start overwrote the table and half of the file system.
- **Cause.** Partitioning tools leave one of the two labels. One label sufficed, the other was rewritten at once, and each partition checked only its own ends for zeros. An undivided disk rewrote its other superblock in the same way.
- **Fix.** Before any write, the first 512 KiB must hold only labels and zeros. Other bytes count as damage only without a boot signature, and if every partition has a superblock that is not retired.
  An undivided disk whose other superblock lacks the magic number is refused if it has a boot signature or is retired.
- **Test.** `test_repartitioned_flash_drive_is_formatted.py`, also with `--undivided`; the `RefusedUnchanged` cases of `DiskPartitionsTest` and `StoreDamageTest`.
- **Cost.** One read of 512 KiB when a divided drive is opened. A drive in use that gets a partition table by mistake is now refused until that sector is erased.
- **Limit.** A drive that was never drained, and keeps a superblock in every partition below a header without a boot signature (such as that of mdadm), still counts as damaged and is reopened.
