// The client's copy of the cluster map. Of a large one, it has only the pages that the client has needed.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <span>

#include "client/metadata_client.h"
#include "protocol/cluster_messages.h"

namespace fairfs {

class ClusterMapCache {
 public:
  ClusterMapCache(Executor& executor, Transport& transport, MetadataClient& metadata)
      : executor_(executor), transport_(transport), metadata_(metadata) {}

  // Every member of a group is in `disks`.
  const ClusterMap& map() const { return map_; }
  void AddChangeHandler(Task on_change) { change_handlers_.push_back(std::move(on_change)); }

  // Asks a member of `group` for the changes, unless one was asked within `min_interval`. Every client with a
  // slow request does this, so the leader is asked only afterwards and once a second, in case no member
  // has the latest map.
  void Poll(GroupId group, Duration min_interval);
  // Asks the storage shard at `address` for the changes, unless such a request is in progress.
  void PollShard(const Address& address);
  // Polls, retrying for a few seconds, until the map has `group`.
  void FetchGroup(GroupId group) { FetchGroups({&group, 1}); }
  void FetchGroups(std::span<const GroupId> groups);  // They are sorted, and there is at least one.
  // The same for this set of every code table, unless it is one that each update covers.
  void FetchCodeSet(uint32_t index);
  // Must precede the first request.
  void SelectWholeMap() { selection_.reset(); }
  // Runs `done`, from a later task, with the outcome of a request to the leader that follows this call.
  void Refresh(Callback<void> done);
  // Fetches the map and connects `lane` to the shards that are up, once. Large clusters are left out.
  void ConnectToShards(Lane lane);

 private:
  // Receives the outcome of a request whose reply has been applied, and whether that covered all known pages.
  using UpdateCallback = absl::AnyInvocable<void(Result<void> result, bool is_covering)>;

  void SelectPage(uint32_t page);
  size_t CountPages() const { return selection_ ? selection_->pages.size() : 0; }
  size_t CountKnownPages() const { return selection_ ? selection_->known_page_count : 0; }
  GetClusterMapRequest BuildRequest() const;
  // Applies `update` and returns true if its request, which had `page_count` pages, covers all known ones.
  bool HandleUpdate(size_t page_count, const Result<ClusterMapUpdate>& update);
  // Runs `done` after the reply or after `wait_time`. A later reply is still applied.
  void AskShard(const Address& address, Duration wait_time, Task done);
  // Keeps one request in flight. `done` gets the outcome of one that follows this call.
  void AskLeader(UpdateCallback done);
  void SendLeaderRequest(std::vector<UpdateCallback> waiters, uint32_t referral_count);
  void ApplyUpdate(const ClusterMapUpdate& update, size_t page_count);
  void PollLeader(Duration min_interval);
  // Polls until the map has `group_count` groups and all selected pages.
  void RequireEntries(uint64_t group_count);
  void StartFetch();
  void HandleFetchReply(bool is_first_map);
  void SendRefreshRequest();

  Executor& executor_;
  Transport& transport_;
  MetadataClient& metadata_;
  ClusterMap map_;
  std::optional<MapSelection> selection_ = MapSelection();
  absl::flat_hash_set<uint32_t> selected_pages_;
  absl::flat_hash_set<Address> polled_members_;  // Those that have not answered yet.
  absl::flat_hash_set<Address> silent_shards_;   // Those without a reply since their last request.
  std::vector<Task> change_handlers_;
  std::vector<UpdateCallback> leader_waiters_;  // For the next request.
  bool is_asking_leader_ = false;
  std::array<bool, 2> is_lane_connected_{};
  std::vector<Callback<void>> refresh_waiters_;  // For the next request.
  bool is_refreshing_ = false;
  bool is_polling_ = false;
  bool is_polling_shard_ = false;
  TimePoint poll_time_;
  TimePoint member_poll_time_;
  uint64_t required_group_count_ = 0;
  size_t required_page_count_ = 0;
  uint32_t failure_count_ = 0;  // Consecutive polls that left a required group missing.
};

}  // namespace fairfs
