// A shard's connection to the metadata leader.
#pragma once

#include <vector>

#include "common/executor.h"
#include "protocol/cluster_messages.h"
#include "protocol/leader_client.h"
#include "storage_server/write_fence.h"

namespace fairfs {

// Reports the shard's disks every kHeartbeatInterval, and keeps the cluster map and job table current.
class HeartbeatSender {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual std::vector<DiskReport> BuildDiskReports() = 0;
    virtual void HandleMapChange() = 0;
    // The leader's map is not a continuation of `map`, which therefore never changes again.
    virtual void HandleReplacedMetadata() = 0;
    virtual void HandleJobTable(const JobTable& table) = 0;
    virtual void HandleLogMark(LogMark mark) = 0;
  };

  HeartbeatSender(Executor& executor, LeaderClient& leader, Listener& listener)
      : executor_(executor), leader_(leader), listener_(listener) {}

  // `identity` supplies the server, failure domain and address of every heartbeat.
  void Start(HeartbeatRequest identity);
  // Sends an additional heartbeat now. Requires Start.
  void SendHeartbeat();

  const ClusterMap& map() const { return map_; }

  // False until a leader has answered. An empty `map` means nothing before that.
  bool has_map() const { return has_map_; }

  ClockReading GetLeaderClockUpperBound() const { return leader_clock_.GetUpperBound(executor_.GetTime()); }

  LeaderSilence GetLeaderSilence() const { return {executor_.GetTime() - reply_time_, map_.version}; }
  WriterStamp GetWriterStamp(ClientId client) const;
  const WriteFence& write_fence() const { return write_fence_; }

  bool CanWaitForRefresh() const;
  // Fetches the map ahead of the next heartbeat, then runs `task`, whether or not that succeeded.
  void RunAfterRefresh(Task task);

 private:
  void RecordSuspensions(TimePoint send_time, SuspensionList list);
  void RefreshMap();
  void ApplyUpdate(const ClusterMapUpdate& update);

  Executor& executor_;
  LeaderClient& leader_;
  Listener& listener_;
  SuspensionList suspensions_;
  TimePoint suspensions_time_;  // When the last heartbeat that confirmed `suspensions_` was sent.
  HeartbeatRequest identity_;
  ClusterMap map_;
  TimePoint reply_time_ = executor_.GetTime();
  RemoteClock leader_clock_;
  WriteFence write_fence_{executor_};
  uint64_t job_table_version_ = 0;
  std::vector<Task> refresh_tasks_;
  bool is_refreshing_ = false;
  bool has_map_ = false;
  bool is_metadata_replaced_ = false;
};

}  // namespace fairfs
