// The client's copy of the cluster map.
#pragma once

#include <array>

#include "client/metadata_client.h"
#include "protocol/cluster_map.h"

namespace fairfs {

class ClusterMapCache {
 public:
  ClusterMapCache(Executor& executor, Transport& transport, MetadataClient& metadata)
      : executor_(executor), transport_(transport), metadata_(metadata) {}

  // Every group has a member, and every member is in `disks`.
  const ClusterMap& map() const { return map_; }
  void SetChangeHandler(Task on_change) { on_change_ = std::move(on_change); }

  // Asks a member of `group` for the changes, unless one was asked within `min_interval`. Every client with a
  // slow request does this, so the leader is asked only afterwards and once a second, in case no member
  // has the latest map.
  void Poll(GroupId group, Duration min_interval);
  // Asks the storage shard at `address` for the changes, unless such a request is in progress.
  void PollShard(const Address& address);
  // Polls, retrying for a few seconds, until the map has `group`.
  void FetchGroup(GroupId group);
  // Runs `done`, from a later task, with the outcome of a request to the leader that follows this call.
  void Refresh(Callback<void> done);
  // Fetches the map and connects `lane` to the shards that are up, once. Large clusters are left out.
  void ConnectToShards(Lane lane);

 private:
  void PollLeader(Duration min_interval);
  void SendRefreshRequest();
  void HandleFetchReply(const Result<ClusterMapUpdate>& update);
  void ApplyUpdate(const Result<ClusterMapUpdate>& update);

  Executor& executor_;
  Transport& transport_;
  MetadataClient& metadata_;
  ClusterMap map_;
  Task on_change_;
  std::array<bool, 2> is_lane_connected_{};
  std::vector<Callback<void>> refresh_waiters_;  // For the next request.
  bool is_refreshing_ = false;
  bool is_polling_ = false;
  bool is_polling_shard_ = false;
  TimePoint poll_time_;
  TimePoint member_poll_time_;
  uint64_t required_group_count_ = 0;
  uint32_t failure_count_ = 0;  // Consecutive polls that left a required group missing.
};

}  // namespace fairfs
