// The client's copy of the cluster map.
#pragma once

#include "client/metadata_client.h"
#include "protocol/cluster_map.h"

namespace fairfs {

class ClusterMapCache {
 public:
  ClusterMapCache(Executor& executor, MetadataClient& metadata) : executor_(executor), metadata_(metadata) {}

  // Every group has a member, and every member is in `disks`.
  const ClusterMap& map() const { return map_; }
  void SetChangeHandler(Task on_change) { on_change_ = std::move(on_change); }

  // Asks once for the changes, unless a request is in flight or one was sent within `min_interval`.
  void Poll(Duration min_interval);
  // Polls, retrying for a few seconds, until the map has `group`.
  void FetchGroup(GroupId group);

 private:
  void HandleUpdate(Result<ClusterMapUpdate> update);

  Executor& executor_;
  MetadataClient& metadata_;
  ClusterMap map_;
  Task on_change_;
  bool is_polling_ = false;
  TimePoint poll_time_;
  uint64_t required_group_count_ = 0;
  uint32_t failure_count_ = 0;  // Consecutive polls that left a required group missing.
};

}  // namespace fairfs
