# The scripts of reported bugs

**Problem.** Each tester left scripts, and a cluster class for them. CI never ran the 269 `manual` rows of
`tests/finds/bugs.txt`. The script of an open bug was skipped if it crashed, and nothing reported one that passed.

**Options.** Running a rotating slice in CI would make CI depend on races and on the machine's load. Deleting all manual
scripts would lose the only test of many bugs. We deleted a script only if a deterministic test in CI has the same trigger,
which we checked by reading that test. A script stays if the test covers one component of a longer sequence (the handshake
for WRONG84, the isolation detector for HANG5), or if it is a race of a mount's data. The history has the deleted scripts.

We deleted `fairness/limited_job_stalls_below_its_limit` and `fairness/limited_job_gets_bursts_and_silence` (SHARE3) by mistake, and
restored them: `RandomReaderBelowItsLimitDoesNotWait` and `LimitedJobWithLargeRequestsRunsSteadily` are weaker than these scripts.

| Bug | Deleted script | Test that covers it |
| --- | --- | --- |
| LOSS1 | `clients/expired_handle_loses_write` | `WriteOfLostHandleAfterTruncationIsInTheSize` |
| LOSS1 | `history/size_lost_after_session_expiry` | `WriteOfLostHandleAfterTruncationIsInTheSize` |
| LOSS1 | `metadata/acknowledged_write_lost_after_partition` | `WriteOfLostHandleAfterTruncationIsInTheSize` |
| LOSS1 | `history/modification_time_lost_after_session_expiry` | `CloseOfLostHandleRecordsModificationTime` |
| LOSS2 | `metadata/acknowledged_write_lost_after_session_expiry` | `HandleKeepsItsRightsAfterTheModeHasChanged` |
| LOSS2 | `clients/handle_does_not_reopen_read_only_file` | `HandleKeepsItsRightsAfterTheModeHasChanged` |
| LOSS2 | `history/read_only_mode_file_fails_after_session_expiry` | `HandleKeepsItsRightsAfterTheModeHasChanged` |
| LOSS2 | `permissions/open_file_is_refused_after_session_expiry` | `HandleKeepsItsRightsAfterTheModeHasChanged` |
| LOSS3 | `mount/fsync_returns_before_write_behind_data` | `test_fsync_waits_for_all_buffered_data` |
| LOSS3 | `mount/child_close_discards_write_behind_error` | `test_close_of_a_copy_does_not_consume_the_error` |
| LOSS3 | `mount/exit_returns_before_write_behind_data` | `test_normal_exit_waits_for_buffered_data` |
| LOSS7 | `clients/append_after_truncation_leaves_zeros` | `AppendStartsAgainAfterATruncation` |
| LOSS12 | `storage/drain_of_damaged_disk_loses_data` | `DrainOfADiskWithALostPageCopiesFromTheIntactMember` |
| LOSS12 | `storage/restart_overwrites_intact_copy` | `ReturningDiskRestoresALostPageDespiteAnAppend` |
| LOSS12 | `storage/crash_during_page_retries_loses_data` | `PrimaryThatCrashesAfterAnAppendRestoresALostPage` |
| LOSS12 | `storage/two_damaged_pages_and_restart_lose_data` | `MutualRepairOfLostPagesSurvivesASecondRestart` |
| LOSS13 | `storage/acknowledged_overwrite_reverts` | `OverwriteOfALostPageDuringAFailoverIsKept` |
| LOSS13 | `storage/acknowledged_truncation_reverts` | `TruncationOfALostPageDuringAFailoverIsKept` |
| LOSS14 | `storage/transient_read_errors_lose_data` | `TransientReadErrorsOfTheOnlyCopyLoseNothing` |
| LOSS15 | `storage/disk_of_other_cluster_is_erased` | `test_disks_refuse_a_new_and_a_foreign_file_system` |
| LOSS16 | `operator/restore_beside_running_storage_servers_loses_data` | `test_restore_beside_running_storage_servers_with_open_files` |
| LOSS16 | `operator/attach_does_not_wait_for_servers_that_were_drained_at_the_backup` | `test_attach_waits_for_a_server_that_was_drained_at_the_backup` |
| LOSS17 | `operator/deleting_a_drained_disk_removes_a_healthy_one` | `DiskWhoseSlotWasTakenIsActiveWhenItReturns` |
| LOSS17 | `storage/late_disk_is_removed_for_good` | `DiskWhoseSlotWasTakenIsActiveWhenItReturns` |
| LOSS18 | `operator/write_to_a_restored_deleted_file_is_lost` | `test_data_deleted_or_truncated_after_the_backup_gives_eio_until_rewritten` |
| LOSS19 | `operator/host_that_missed_a_restore_breaks_etcd` | `test_member_that_missed_a_restore_is_replaced_without_a_trial` |
| LOSS21 | `mount/lost_flock_lets_stores_through` | `test_lost_flock_fails_stores_through_mapping_of_second_descriptor` |
| LOSS31 | `storage/transient_error_in_repair_leaves_one_copy` | `BlockThatTheSourceCouldNotReadIsFetchedLater` |
| LOSS33 | `operator/restore_without_groups_deletes_before_attach` | `test_backup_without_groups_awaits_the_attachment` |
| LOSS34 | `history/write_under_lost_lock_in_partitioned_racks` | `ClientThatIsCutOffWithHalfOfTheServersDoesNotRelyOnItsLock` |
| LOSS35 | `permissions/fsspec_takes_name_for_pattern` | `test_fsspec_transfers_take_a_name_with_pattern_characters_literally` |
| LOSS37 | `history/write_under_lost_lock_after_adding_servers` | `MajorityOfAStaleMapDoesNotProveAnOutage` |
| LOSS38 | `operator/restore_after_interrupted_deletion_reads_zeros` | `test_deletion_that_reached_one_copy_leaves_equal_copies` |
| LOSS41 | `operator/reader_with_old_clock_loses_file_to_purge` | `ReadUpdatesTheAccessTimeIfTheReadersClockIsBehind` |
| LOSS43 | `permissions/fsspec_swaps_listed_files` | `test_fsspec_transfers_pair_unsorted_lists` |
| LOSS43 | `mount/fsspec_mv_swaps_tuple` | `test_fsspec_mv_pairs_unsorted_tuple` |
| LOSS49 | `mount/fsspec_mv_leaves_destination` | `test_fsspec_mv_stays_in_its_destination` |
| LOSS61 | `operator/purge_by_modification_time_precedes_audit` | `ModificationAgeMatchesOnlyAfterTheAudit` |
| LOSS63 | `history/extending_truncation_drops_tail_of_append` | `AppendKeepsItsTailAfterAnExtendingTruncation` |
| LOSS73 | `operator/accept_loss_discards_best_etcd_log` | `test_refused_acceptance_does_not_exclude_the_best_log` |
| LOSS74 | `operator/crash_in_accept_loss_loses_replayed_changes` | `CrashAfterTheLogRestartsKeepsTheReplayedChanges` |
| LOSS75 | `operator/forced_attach_gives_up_restarting_server` | `test_forced_attachment_waits_for_a_server_that_has_been_up` |
| WRONG2 | `history/deleted_open_file_reads_zeros` | `DeletedFileFailsWithoutItsTombstone` |
| WRONG2 | `metadata/deleted_file_reads_as_zeros` | `DeletedFileFailsWithoutItsTombstone` |
| WRONG2 | `storage/deleted_open_file_reads_as_zeros` | `DeletedFileFailsWithoutItsTombstone` |
| WRONG7 | `history/lock_granted_from_expired_session` | `RecordedGrantOfAnExpiredSessionIsNotReturned` |
| WRONG7 | `mount/end_relative_lock_of_appender_is_granted_twice` | `test_appenders_lock_the_same_range_from_the_end` |
| WRONG8 | `mount/interrupted_lock_call_keeps_lock` | `test_interrupted_call_leaves_no_lock` |
| WRONG8 | `history/interrupted_lock_is_held` | `test_interrupted_call_leaves_no_lock` |
| WRONG8 | `history/lock_refused_after_two_holders_were_killed` | `LockTestWaitsForTheUnlockOfEachClosedOwnerOfOneClient` |
| WRONG9 | `history/name_goes_back_after_election` | `ChangeIsHiddenWhileAHolderMayServeTheOldName` |
| WRONG9 | `metadata/stale_name_after_failover` | `ChangeIsHiddenWhileAHolderMayServeTheOldName` |
| WRONG11 | `history/append_is_torn_after_session_expiry` | `PartlyWrittenAppendKeepsItsRangeAfterItsSessionExpires` |
| WRONG13 | `clients/library_logs_to_stdout` | `metadata/library_warning_corrupts_standard_output` |
| WRONG15 | `permissions/old_mode_while_file_is_written` | `test_permission_check_follows_chmod_while_file_is_written` |
| WRONG16 | `mount/exported_variable_is_ignored_for_redirection` | `test_exported_variable_applies_to_redirection` |
| WRONG16 | `mount/slow_mmap_discards_settings_of_other_processes` | `test_blocked_memory_map_hides_no_settings_of_others` |
| WRONG16 | `permissions/busy_process_hides_settings_of_others` | `test_blocked_memory_map_hides_no_settings_of_others` |
| WRONG16 | `permissions/reused_pid_inherits_job` | `test_reused_pid_does_not_inherit_job` |
| WRONG17 | `storage/disk_with_failing_reads_gives_eio` | `DiskThatCannotReadGoesOfflineAndDelaysNoReadOfTheEnd` |
| WRONG18 | `storage/truncation_does_not_free_space` | `TruncationFreesTheSpaceOfTheIndexPage` |
| WRONG20 | `permissions/write_past_size_limit_is_appended` | `test_write_past_size_limit_fails` |
| WRONG25 | `applications/renamed_directory_is_dead_on_one_node` | `test_directory_survives_call_that_races_with_its_move` |
| WRONG27 | `dependencies/mount_all_stacks_second_mount` | `test_mount_all_skips_mounted_entry` |
| WRONG28 | `applications/removed_directory_gives_estale` | `test_removed_directory_is_empty` |
| WRONG28 | `applications/swapped_directories_give_eloop` | `test_directory_moves_below_its_former_child` |
| WRONG43 | `mount/read_into_mapping_uses_foreign_handle` | `test_read_into_mapping_ignores_lost_lock_of_other_process` |
| WRONG45 | `operator/second_restore_gives_eio_for_grown_file` | `test_tombstones_of_forgotten_segments_do_not_reach_a_second_restore` |
| WRONG47 | `mount/rename_uses_old_ancestors` | `test_rename_with_former_ancestor` |
| WRONG49 | `history/stale_pages_after_election_with_many_sessions` | `NewLeaderWaitsForAWriterWhoseSessionIsNotInTheFirstPage` |
| WRONG50 | `operator/accept_loss_hides_dead_storage_server` | `test_accepted_loss_does_not_hide_a_dead_storage_server` |
| WRONG51 | `permissions/own_mount_refuses_open_file_after_many_reads` | `HandleBeyondTheScanLimitIsFound` |
| WRONG62 | `operator/layout_with_drained_server_fills_the_other` | `GroupDoesNotReturnToTheRemainderOfDrainedServers` |
| WRONG62 | `operator/layout_with_drained_server_leaks_groups` | `GroupsOfALayoutWithADrainedServerStayOnTheirDisks` |
| WRONG72 | `mount/call_after_closing_lost_flock_fails` | `test_call_succeeds_directly_after_close_of_lost_flock` |
| WRONG81 | `history/other_clients_fsync_settles_hole` | `ReportOfAnotherClientsOverwriteDoesNotSettleAGap` |
| WRONG82 | `history/leader_clock_step_hides_modification` | `WriteAfterAClockStepChangesTheModificationTime` |
| WRONG83 | `mount/close_beside_mapping_keeps_old_time` | `test_modification_time_of_stores_is_reported_beside_later_mapping` |
| WRONG87 | `operator/overwrite_gets_enospc_between_evictions` | `OverwriteWaitsForAnotherMoveIfTheDiskFillsAgain` |
| WRONG96 | `history/read_after_closing_lost_description_lock_fails` | `test_read_succeeds_directly_after_close_of_lost_description_lock` |
| WRONG100 | `operator/truncation_after_restore_keeps_old_data` | `TruncationDoesNotShareARestoredOne` |
| WRONG101 | `history/append_is_duplicated_after_lost_page` | `WriteThatSurvivesALostPageIsNotAppliedAgain` |
| WRONG101 | `history/retry_after_lost_page_undoes_later_write` | `WriteThatSurvivesALostPageIsNotAppliedAgain` |
| WRONG102 | `operator/audit_undoes_explicit_modification_time` | `AuditKeepsAnExplicitModificationTime` |
| SEC5 | `permissions/one_path_deposes_every_leader` | `LaterRequestOvertakesTheResolutionOfALongPath` |
| SEC8 | `permissions/fsspec_mv_exposes_private_directory` | `test_fsspec_mv_into_project_keeps_permissions` |
| SEC8 | `permissions/fsspec_mv_grants_acl_mask_to_group` | `test_fsspec_mv_into_project_keeps_acls` |
| SEC8 | `permissions/fsspec_repeated_mv_keeps_temporary_mode` | `test_fsspec_repeated_mv_into_project_keeps_permissions` |
| SEC14 | `operator/restore_makes_users_data_set_uid_root` | `ChangedFileLosesItsSetIdBits` |
| HANG4 | `metadata/one_damaged_etcd_database_stops_cluster` | `test_member_with_a_damaged_head_is_reported_and_not_used` |
| HANG6 | `storage/paused_server_takes_disks_offline` | `PauseOfAServerIsNotAHungDisk` |
| HANG6 | `storage/hung_superblock_write_blocks_writes` | `HungSuperblockWriteTakesTheDiskOffline` |
| HANG7 | `storage/two_damaged_pages_block_group` | `MembersWithDifferentLostPagesRepairEachOther` |
| HANG7 | `storage/one_damaged_index_block_stops_group` | `DamagedBlockOfTheLatestCheckpointIsNoLossOfRecords` |
| HANG7 | `storage/unreadable_superblock_copy_loses_disk` | `OneUnreadableSectorOutsideTheRecordsCostsNothing` |
| HANG8 | `storage/overlapping_drains_never_finish` | `DrainFinishesAlthoughItsReplacementsAreDrainedToo` |
| HANG8 | `operator/drain_breaks_directories_that_name_the_server` | `LayoutWhoseServersAreDrainedUsesOthers` |
| HANG9 | `mount/lock_outlives_its_holder` | `test_lock_ends_with_holder_that_closed_a_descriptor_during_its_wait` |
| HANG9 | `mount/lock_of_child_outlives_exit_during_failover` | `test_lock_of_child_ends_at_its_exit_during_a_metadata_outage` |
| HANG9 | `metadata/lock_survives_close` | `CloseThatTimesOutReleasesItsLocks` |
| HANG9 | `permissions/job_owner_change_leaks_locks` | `OpenFileOutlivesTheChangeOfItsJobsOwner` |
| HANG10 | `mount/flock_conversion_deadlocks` | `test_two_flock_upgrades_take_turns` |
| HANG10 | `metadata/flock_upgrade_deadlocks` | `test_two_flock_upgrades_take_turns` |
| HANG11 | `clients/python_second_signal_releases_buffer` | `test_no_buffer_is_used_after_any_number_of_interrupts` |
| HANG11 | `clients/python_close_in_signal_handler_hangs` | `test_handler_may_close_the_file_of_the_interrupted_call` |
| HANG11 | `clients/fsspec_interrupt_does_not_cancel` | `test_interrupt_cancels_a_read_of_several_files` |
| HANG12 | `clients/async_after_fork_never_completes` | `test_c_interface` |
| HANG12 | `clients/disconnect_drops_completion` | `test_completion_runs_after_disconnect` |
| HANG13 | `history/appender_without_storage_blocks_other_appenders` | `AppenderWithoutStorageServersLetsOthersAppend` |
| HANG32 | `storage/page_retries_block_reads_of_the_intact_copy` | `SecondaryThatRetriesAPageDoesNotDelayReads` |
| HANG33 | `operator/client_hangs_after_abandoned_restore` | `test_client_keeps_no_state_of_an_abandoned_restore` |
| HANG37 | `history/overwrite_without_leader_hangs_with_old_map` | `ClientAsksServersThatAreDownInItsMap` |
| HANG38 | `history/nonblocking_lock_waits_for_other_mount` | `test_refusal_does_not_wait_for_flush_of_another_owner` |
| HANG40 | `storage/hung_replacement_blocks_reads` | `RestartedSurvivorServesCommittedWritesWithoutItsReplacement` |
| HANG42 | `operator/server_lists_overflow_the_cluster_map` | `UnregisteredServersInALayoutCreateNoGroups` |
| HANG42 | `permissions/user_overflows_the_cluster_map` | `UnregisteredServersInALayoutCreateNoGroups` |
| HANG44 | `operator/sessions_never_expire_after_restore_with_drained_servers` | `test_session_expires_after_a_restore_without_most_servers_of_the_backup` |
| HANG48 | `history/appended_file_blocks_hole_reads` | `HoleIsReadWithoutWaitingOnceTheAppendsHaveEnded` |
| HANG49 | `operator/etcd_stops_if_returning_member_is_killed` | `test_second_member_joins_although_the_reply_to_its_addition_is_lost` |
| HANG57 | `history/repair_on_nearly_full_disk_blocks_writes` | `RepairOnANearlyFullDiskDoesNotBlockOverwrites` |
| HANG58 | `mount/link_in_root_deadlocks_first_open` | `test_link_into_root_overlaps_first_size_probe` |
| HANG69 | `operator/accept_loss_starts_member_from_before_restore` | `WitnessedLogPrevailsOverAnEqualNumberOfMembers` |
| SHARE3 | `fairness/limited_random_reader_stalls_on_wide_file` | `RandomReaderBelowItsLimitDoesNotWait` |
| SHARE3 | `fairness/new_limit_stops_running_job` | `NewLimitDoesNotStopARunningJob` |
| SHARE3 | `fairness/limited_job_starves_its_own_processes` | `LimitedJobServesAllOfItsProcesses` |
| SHARE4 | `fairness/limited_job_blocks_reader_on_same_mount` | `test_reader_does_not_wait_for_fetch_of_limited_job` |
| SHARE5 | `fairness/account_gains_by_narrow_job` | `AccountGainsNothingFromAJobOnUncontendedDisks` |
| SHARE5 | `fairness/account_gains_by_splitting` | `AccountGainsNothingFromHundredsOfJobs` |
| SHARE6 | `fairness/reservation_idles_other_disks` | `PlacementSteersWideWriterAroundAReservation` |
| SHARE6 | `fairness/small_reads_get_half_of_reservation` | `SmallReadsGetTheirWholeReservationAndLimit` |
| OTHER3 | `permissions/open_directory_is_refused_after_chmod` | `MountListsAnOpenDirectoryWithoutReadPermission` |
| OTHER3 | `permissions/library_file_is_refused_after_chmod` | `HandleBeyondTheScanLimitIsFound` |
| OTHER4 | `history/close_exceeds_its_timeout` | `CloseThatTimesOutReleasesItsLocks` |
| OTHER4 | `clients/lock_timeout_is_late` | `WaiterNoticesItsTimeoutWithinOneCheckInterval` |
| OTHER5 | `mount/remount_ignores_changed_symlink` | `test_upgrade_follows_changed_symlink` |
| OTHER17 | `operator/replaced_disk_stays_after_reordering` | `DiskWhoseSlotAnOlderDiskHasTakenIsRemoved` |
| OTHER20 | `history/running_program_is_writable_beside_opens` | `ConflictThatIsReportedBeforeTheCommitFailsTheExecutionCheck` |
| OTHER24 | `operator/rebalance_ignores_data_of_drained_list` | `IgnoresAListOfServersOnlyWhileItIsDrained` |
| OTHER44 | `operator/rebalance_reports_success_during_restart` | `test_rebalance_waits_for_a_restarting_server` |

Three more scripts (LOSS39, LOSS40, OTHER31) ran the programs of release 0.2.0 beside the current ones, which the wire version now excludes.

## One harness

The 18 cluster classes became `tests/harness`. They differed in three real ways: who starts the daemons (`cluster up` or the test),
who writes the cluster file, and whether nodes have networks of their own. Those are the three classes below `Cluster`. The rest was accident:
four results of `run_command`, three meanings of `wait_until`, and three ways to name a daemon. A throwaway program renamed the calls, so that
no script's steps were retyped. Differences that could change a trigger were kept as arguments: disk sizes, child daemons, and whether a new mount
has listed its root (`is_warm`). Two were not: a pause now waits until a thread has stopped, and all daemons get their cluster file from `FAIRFS_CONFIG`.

`tools/peers` keeps its classes, because they give Ceph, Gluster and fairfs one interface, and are not tests.

## The first run of all scripts

Each row ran once after the port, six at a time, at a load average of 50 to 100 on 32 cores, with the programs of the start of 0.4.0. No script crashed.
Two manual scripts found open bugs, WRONG185 and HANG186. Two scripts of WRONG69 failed, and pass since its guards were deleted. `load_from_growing_file_gives_sigbus`
had one signal, which is the open WRONG63. `listing_of_moved_directories_is_quadratic` measured a ratio of 13.8 against its limit of 5; it then passed once with each harness, so the cause is probably the load.

## All manual scripts on commit be60a179

131 of the 133 passed, seven at a time at a load average of 90 to 160.

- `listing_of_moved_directories_is_quadratic` judges a time, and got a ratio of 7.1 against its bound of 5. One run on a nearly idle machine gave 1.6. It has failed under load before.
- `load_from_growing_file_gives_sigbus` got three `SIGBUS` after stalls of 2 to 4 s. That fits the open part of WRONG63, an overloaded node. No complete run on an idle machine confirms it.
