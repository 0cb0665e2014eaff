// Plans the moves of groups that have two healthy copies.
#pragma once

#include "replication/map_draft.h"

namespace fairfs {

// The rules, in order:
//
// | Observation                                             | Change                                       |
// | ------------------------------------------------------- | -------------------------------------------- |
// | A member is outside the allowed servers                 | The group moves to one that has space        |
// | A member is outside the group's pool                    | The same                                     |
// | A former member is back later, with its old copy        | The group moves back to it                   |
// | A member has no space for an overwrite                  | The group moves to a disk that has space     |
// | One of these, and no flash drive can take a flash group | It moves to the capacity pool                |
// | A member is full, and no disk can take the group        | Another group leaves that member's disk      |
// | A flash drive is nearly full                            | Its oldest group moves to the capacity pool  |
class GroupMovePlanner {
 public:
  explicit GroupMovePlanner(MapDraft& draft) : draft_(draft) {}

  std::optional<GroupInfo> PlanSettledGroup(const GroupInfo& group);
  // Moves a group off each of `full_disks_`, unless one is already leaving it.
  std::vector<GroupInfo> PlanEvictions();
  // Demotes the oldest group of each flash drive that needs it.
  std::vector<GroupInfo> PlanDemotions();

 private:
  // Returns a member that is full, or that is outside the group's pool or allowed servers.
  std::optional<DiskId> FindUnsuitableMember(const GroupInfo& group) const;
  std::optional<GroupInfo> PlanRequiredMove(const GroupInfo& group);
  std::optional<GroupInfo> PlanGroupDemotion(const GroupInfo& group);
  std::optional<GroupInfo> PlanMoveFromDisk(const GroupInfo& group, DiskId leaving);

  MapDraft& draft_;
  std::set<DiskId> full_disks_;  // They refuse the overwrites of a group that cannot move.
};

}  // namespace fairfs
