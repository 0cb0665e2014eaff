# LOSS72: former metadata hosts could replace the disks' log marks

- **Found by** a model tester, who read the fix of [LOSS62](loss62-former-hosts-delete-data.md). It was shown in virtual time only.
- **Cause.** A disk keeps the mark of one log, and `StoreLogMarkRequest` had no file system identity. A leader from before a restore could replace the mark of the restored log,
  and the disk then no longer revealed a rollback of that log.
- **Fix.** The request carries the sender's identity, and a storage server refuses any but its own. A leader's remaining requests without one (`DataEndRequest`,
  `ListGrowingObjectsRequest`) only read. Those between storage servers that change data name an epoch, which a restore raises.
- **Test.** `MoveTest.OtherMetadataCannotReplaceTheLogMark`.
- **Cost.** 16 bytes in the request, which no release has sent yet.
