#include "storage_server/heartbeat_sender.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr Duration kLeaderSilenceTimeout = 3 * kHeartbeatInterval;

}  // namespace

void HeartbeatSender::Start(HeartbeatRequest identity) {
  identity_ = std::move(identity);
  SendHeartbeat();
  executor_.SchedulePeriodically(kHeartbeatInterval, [this] { SendHeartbeat(); });
}

Duration HeartbeatSender::GetSilenceTimeout() const {
  return kLeaderSilenceTimeout + ComputeLatencyAllowance(std::ranges::min(latencies_));
}

void HeartbeatSender::SendHeartbeat() {
  const TimePoint now = executor_.GetTime();
  HeartbeatRequest request = identity_;
  request.map_version = map().version;
  request.job_table_version = map_fetcher_.job_table().version;
  request.disks = listener_.BuildDiskReports();
  request.leader_clock = leader_clock_.reading();
  request.fence_clock = write_fence_.GetDrainedClock();
  request.suspension_version = suspensions_.version;
  request.latency = std::ranges::min(latencies_);
  const bool is_searching = contact_.address.empty() || now - contact_.receive_time > kLeaderSilenceTimeout;
  for (const Address& address : is_searching ? leader_.addresses() : std::vector{contact_.address}) {
    if (is_searching) transport_.ReconnectIfSilent(address, Lane::kControl, GetSilenceTimeout());
    SendRequest(
        transport_, address, request, kLateReplyTimeout, [this, address, now](Result<HeartbeatReply> reply) {
          reply ? HandleReply(address, now, std::move(*reply)) : HandleError(address, now, reply.error());
        });
  }
}

void HeartbeatSender::HandleError(const Address& address, TimePoint send_time, const Error& error) {
  if (error.code == ErrorCode::kNotLeader && !error.message.empty()) leader_.AddAddresses({error.message});
  if (address == contact_.address && send_time > contact_.send_time) contact_.address.clear();
}

void HeartbeatSender::HandleReply(const Address& address, TimePoint send_time, HeartbeatReply reply) {
  // The reply of another leader is known to be later only if its request followed the last reply.
  if (reply.leader_clock.clock_id == contact_.leader_clock.clock_id
          ? reply.leader_clock.time < contact_.leader_clock.time
          : send_time < contact_.receive_time) {
    return;
  }
  const TimePoint now = executor_.GetTime();
  // The replies that a lost packet has held back arrive together, and are one sample.
  if (now - sample_time_ >= kHeartbeatInterval / 2) {
    std::shift_right(latencies_.begin(), latencies_.end(), 1);
    sample_time_ = now;
  }
  latencies_.front() = now - send_time;
  contact_ = {address, reply.leader_clock, send_time, now};
  leader_.AddAddresses(reply.metadata_addresses);
  leader_.SetLeader(address);
  map_fetcher_.HandleAnnouncement(address, reply.announcement, GetSilenceTimeout());
  // The rest applies only to a shard that is known to belong to this leader's file system.
  if (map_fetcher_.is_metadata_replaced() || (map().version == 0 && reply.announcement.map_version != 0))
    return;
  has_map_ = true;
  RecordSuspensions(send_time, std::move(reply.suspensions));
  reply_time_ = executor_.GetTime();
  leader_clock_ = {reply.leader_clock, send_time};
  write_fence_.Update(std::move(reply.fenced_writers), reply.leader_clock);
  if (reply.log_mark.index != 0) listener_.HandleLogMark(reply.log_mark);
}

void HeartbeatSender::HandleMapChange() {
  const bool had_map = std::exchange(has_map_, true);
  listener_.HandleMapChange();
  if (had_map) return;
  reply_time_ = executor_.GetTime();
  SendHeartbeat();
}

void HeartbeatSender::RecordSuspensions(TimePoint send_time, SuspensionList list) {
  if (send_time < suspensions_time_ || (!list.buckets && list.version != suspensions_.version)) return;
  suspensions_time_ = send_time;
  if (list.buckets) suspensions_ = std::move(list);
}

WriterStamp HeartbeatSender::GetWriterStamp(ClientId client) const {
  if (!suspensions_.buckets || std::ranges::binary_search(*suspensions_.buckets, GetSuspensionBucket(client)))
    return {};
  return {suspensions_.term, executor_.GetTime() - suspensions_time_};
}

}  // namespace fairfs
