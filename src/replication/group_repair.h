// Plans the next step of a group that lacks two healthy copies, or whose move has not ended.
#pragma once

#include "replication/map_draft.h"

namespace fairfs {

// For each group that is not settled. Times are on the clock of the DiskMonitor.
struct RepairTimes {
  Duration start_time{};
  Duration choice_time{};  // When a disk last joined.
};

// Returns the changed group, if any. The rules, in order:
//
// | Observation                                             | Change                                       |
// | ------------------------------------------------------- | -------------------------------------------- |
// | A member opened an old or damaged image                 | It is listed as incomplete                   |
// | A member has caught up                                  | It is synced, in the same epoch              |
// | A member is down, and a synced member has kept running  | It is removed                                |
// | A member restarted or is damaged, and the same holds    | It is no longer synced                       |
// | Every synced member restarted or is down                | The group waits until PlanMerge succeeds     |
// | Fewer than two members can stay                         | A replacement joins, not synced              |
// | A former member is back before two members are synced   | It joins, because it has less to copy        |
// | The disk of a backfill is about to fill up              | Another replaces it                          |
// | The same for a move, and no other disk has the space    | The move is cancelled                        |
// | Two members that can stay are synced                    | Any others are removed                       |
std::optional<GroupInfo> PlanGroupRepair(MapDraft& draft, const GroupInfo& group, RepairTimes& times);

}  // namespace fairfs
