// Makes a group with an accepted loss usable, by repeating the truncations that its copy may have missed.
// Runs on the leader.
#pragma once

#include <set>

#include "common/coroutine.h"
#include "metadata/cluster_state.h"

namespace fairfs {

class TruncationReplayer {
 public:
  TruncationReplayer(SpeculativeState& state, Transport& transport, ClusterState& cluster);

 private:
  void StartPasses();
  // Visits every object in the epoch of `group`. Fails if that epoch ends.
  Coroutine RunPass(GroupInfo group, Callback<void> done);
  // Sends the truncations that the objects of `member` may have missed to each synced member.
  Coroutine ReplayObjects(GroupInfo group, DiskId member, Callback<void> done);
  // Repeats `request` while it fails and `group` keeps its epoch.
  template <typename Request>
  Coroutine CallMember(GroupInfo group, Request request, Callback<typename Request::Reply> done);

  SpeculativeState& state_;
  Transport& transport_;
  ClusterState& cluster_;
  std::set<GroupId> running_groups_;
  uint64_t checked_map_version_ = 0;  // Zero if a group may need a pass although the map has not changed.
  Lifetime lifetime_;
};

}  // namespace fairfs
