// A shard's connection to the metadata leader.
#pragma once

#include <array>
#include <vector>

#include "common/executor.h"
#include "protocol/leader_client.h"
#include "protocol/map_fetcher.h"
#include "storage_server/write_fence.h"

namespace fairfs {

// Reports the shard's disks every kHeartbeatInterval, and tells its MapFetcher what the leader has. While the
// leader is unknown or silent, every metadata server gets the reports, so one that is only late misses none.
class HeartbeatSender final : private MapFetcher::Listener {
 public:
  class Listener : public MapFetcher::Listener {
   public:
    virtual std::vector<DiskReport> BuildDiskReports() = 0;
    virtual void HandleLogMark(LogMark mark) = 0;
  };

  // Keeps the addresses and the leader of `leader` current. See MapFetcher for `map_source`.
  HeartbeatSender(Executor& executor, Transport& transport, LeaderClient& leader,
                  std::optional<Address> map_source, Listener& listener)
      : executor_(executor),
        transport_(transport),
        leader_(leader),
        listener_(listener),
        map_fetcher_(executor, transport, std::move(map_source), *this) {}

  // `identity` supplies the server, failure domain and address of every heartbeat.
  void Start(HeartbeatRequest identity);
  // Sends an additional heartbeat now. Requires Start.
  void SendHeartbeat();

  MapFetcher& map_fetcher() { return map_fetcher_; }
  const ClusterMap& map() const { return map_fetcher_.map(); }

  // False until a leader's map has arrived. An empty `map` means nothing before that.
  bool has_map() const { return has_map_; }

  ClockReading GetLeaderClockUpperBound() const { return leader_clock_.GetUpperBound(executor_.GetTime()); }

  LeaderSilence GetLeaderSilence() const { return {executor_.GetTime() - reply_time_, map().version}; }
  WriterStamp GetWriterStamp(ClientId client) const;
  const WriteFence& write_fence() const { return write_fence_; }

 private:
  // The last reply that was not overtaken.
  struct LeaderContact {
    Address address;  // Empty once that server has refused a later heartbeat.
    ClockReading leader_clock;
    TimePoint send_time;
    TimePoint receive_time;
  };

  void HandleMapChange() override;
  void HandleReplacedMetadata() override { listener_.HandleReplacedMetadata(); }
  void HandleJobTable(const JobTable& table) override { listener_.HandleJobTable(table); }

  Duration GetSilenceTimeout() const;
  void HandleError(const Address& address, TimePoint send_time, const Error& error);
  void HandleReply(const Address& address, TimePoint send_time, HeartbeatReply reply);
  void RecordSuspensions(TimePoint send_time, SuspensionList list);

  Executor& executor_;
  Transport& transport_;
  LeaderClient& leader_;
  Listener& listener_;
  MapFetcher map_fetcher_;
  LeaderContact contact_;
  // Of the last replies. A queue delays all of them, and a lost packet only some.
  std::array<Duration, 4> latencies_{};
  TimePoint sample_time_;
  SuspensionList suspensions_;
  TimePoint suspensions_time_;  // When the last heartbeat that confirmed `suspensions_` was sent.
  HeartbeatRequest identity_;
  TimePoint reply_time_ = executor_.GetTime();
  RemoteClock leader_clock_;
  WriteFence write_fence_{executor_};
  bool has_map_ = false;
};

}  // namespace fairfs
