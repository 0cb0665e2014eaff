// A storage shard's copy of the cluster map and the job table. See journal/map-distribution.md.
#pragma once

#include "common/executor.h"
#include "protocol/cluster_messages.h"

namespace fairfs {

// Has one request in flight, so a slow link delays the map but adds no traffic. Only one shard of a server
// asks the leader; the others ask that one.
class MapFetcher {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void HandleMapChange() = 0;
    // The leader's map is not a continuation of `map`, which therefore never changes again.
    virtual void HandleReplacedMetadata() = 0;
    virtual void HandleJobTable(const JobTable& table) = 0;
  };

  // `source` is the shard of this server that asks the leader, unless it is this one.
  MapFetcher(Executor& executor, Transport& transport, std::optional<Address> source, Listener& listener)
      : executor_(executor), transport_(transport), source_(std::move(source)), listener_(listener) {}

  const ClusterMap& map() const { return map_; }
  const JobTable& job_table() const { return job_table_; }
  bool is_metadata_replaced() const { return is_metadata_replaced_; }

  // Fetches what `map` and `job_table` lack. `timeout` is how long `leader` may be silent on a working link.
  void HandleAnnouncement(const Address& leader, const MapAnnouncement& announcement, Duration timeout);

  bool CanWaitForRefresh() const;
  // Fetches the map ahead of the next announcement, then runs `task`, also if that fails or takes long.
  void RunAfterRefresh(Task task);

  // For the other shards of this server.
  void ServeFetch(const FetchMapRequest& request, Callback<FetchMapReply> done);

 private:
  bool IsBehind() const;
  void StartFetch();
  void RequestPage(const Address& address);
  void HandlePage(const Address& address, Result<WithPayload<FetchMapReply>> reply);
  void FinishFetch(bool has_progress);
  void RunRefreshTasks();
  bool DetectReplacedMetadata(uint64_t version, const FileSystemIdentity& file_system);

  Executor& executor_;
  Transport& transport_;
  const std::optional<Address> source_;
  Listener& listener_;
  ClusterMap map_;
  JobTable job_table_;
  bool is_metadata_replaced_ = false;

  Address leader_;  // Empty before the first announcement.
  MapAnnouncement announcement_;
  Duration timeout_{};

  bool is_fetching_ = false;
  bool is_speculative_ = false;  // The fetch is for a version that has not been announced.
  uint64_t request_count_ = 0;   // Only the reply to the last request counts.
  uint32_t failure_count_ = 0;
  Address page_source_;
  MapPageAssembler pages_;
  std::vector<Task> refresh_tasks_;
  TimerId refresh_timer_ = 0;
};

}  // namespace fairfs
