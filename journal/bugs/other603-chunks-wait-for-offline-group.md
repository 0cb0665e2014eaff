# OTHER603: removed files kept their chunks while a former group was offline

- **Found by** a model tester. With two of five servers down, removing all files freed under a third of the space.
- **Cause.** The segment records, and with them the bases, were purged only after every group had confirmed the deletion.
- **Fix.** They are purged after the first attempt. The deletion record stays until all groups have answered.
- **Tests.** `TrashReclaimScenario.GroupThatIsDownKeepsNoChunkOfADeletedFile` and `migration/chunks_of_removed_files_stay_while_a_group_waits`.
- **Cost.** None known.
