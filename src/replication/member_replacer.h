// Replaces the members of code sets whose disks are lost, drained or full. See journal/chunk-repair.md.
#pragma once

#include "replication/chunk_disks.h"
#include "replication/code_table_editor.h"

namespace fairfs {

// The rules for a member of a used table:
//
// | Observation                                                  | Change                                   |
// | ------------------------------------------------------------ | ---------------------------------------- |
// | Its disk has fetched all chunks for this membership_version  | It is complete                           |
// | Another disk has committed chunks that it lacks              | That becomes a previous disk             |
// | A disk returns with chunks of it                             | That disk is the member again            |
// | Its disk is lost, drained or out of space                    | The least busy disk with space takes it  |
// | Its disk is in the failure domain of another member          | A domain with fewer members takes it     |
// | A previous disk is removed and down                          | It is given up                           |
//
// Appends to `disk_changes` the disks whose log sequence must be recorded in the same version.
void PlanMemberChanges(ChunkDisks& disks, CodeTableEditor& editor, std::vector<DiskInfo>& disk_changes);

// Makes the members that any of `disks` holds incomplete. With `is_given_up`, the disks stop being previous
// disks.
void RecordLostChunks(const std::set<DiskId>& disks, bool is_given_up, CodeTableEditor& editor);

}  // namespace fairfs
