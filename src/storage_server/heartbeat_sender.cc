#include "storage_server/heartbeat_sender.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr Duration kLeaderTimeout = 3 * kHeartbeatInterval;
constexpr Duration kMinRefreshInterval = 2ms;
constexpr size_t kMaxWaitingTaskCount = 256;

}  // namespace

void HeartbeatSender::Start(HeartbeatRequest identity) {
  identity_ = std::move(identity);
  SendHeartbeat();
  executor_.SchedulePeriodically(kHeartbeatInterval, [this] { SendHeartbeat(); });
}

bool HeartbeatSender::CanWaitForRefresh() const { return refresh_tasks_.size() < kMaxWaitingTaskCount; }

void HeartbeatSender::RunAfterRefresh(Task task) {
  refresh_tasks_.push_back(std::move(task));
  if (!is_refreshing_) RefreshMap();
}

void HeartbeatSender::SendHeartbeat() {
  HeartbeatRequest request = identity_;
  request.map_version = map_.version;
  request.job_table_version = job_table_version_;
  request.disks = listener_.BuildDiskReports();
  request.leader_clock = leader_clock_.reading();
  request.fence_clock = write_fence_.GetDrainedClock();
  request.suspension_version = suspensions_.version;
  leader_.Send(request, kLeaderTimeout,
               [this, send_time = executor_.GetTime()](Result<HeartbeatReply> reply) {
                 if (!reply) return;
                 RecordSuspensions(send_time, std::move(reply->suspensions));
                 reply_time_ = executor_.GetTime();
                 leader_clock_ = {reply->leader_clock, send_time};
                 write_fence_.Update(std::move(reply->fenced_writers), reply->leader_clock);
                 ApplyUpdate(reply->map_update);
                 if (reply->log_mark.index != 0) listener_.HandleLogMark(reply->log_mark);
                 if (reply->job_table && reply->job_table->version > job_table_version_) {
                   job_table_version_ = reply->job_table->version;
                   listener_.HandleJobTable(*reply->job_table);
                 }
               });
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

void HeartbeatSender::RefreshMap() {
  is_refreshing_ = !refresh_tasks_.empty();
  if (!is_refreshing_) return;
  leader_.Send(GetClusterMapRequest{map_.version}, kLeaderTimeout, [this](Result<ClusterMapUpdate> update) {
    if (update) ApplyUpdate(*update);
    executor_.ScheduleAfter(kMinRefreshInterval, [this] { RefreshMap(); });
    // Posting lets the fences of new, idle groups complete first.
    for (Task& task : std::exchange(refresh_tasks_, {})) executor_.Post(std::move(task));
  });
}

void HeartbeatSender::ApplyUpdate(const ClusterMapUpdate& update) {
  if (is_metadata_replaced_) return;
  if (!map_.disks.empty() && update.version > map_.version && !update.disks.empty()) {
    const DiskInfo& first = update.disks.front();
    if (first.id == DiskId{0} && FileSystemIdentity{first.uuid, first.restore_stamp} != map_.GetIdentity()) {
      is_metadata_replaced_ = true;
      return listener_.HandleReplacedMetadata();
    }
  }
  has_map_ = true;
  if (map_.ApplyUpdate(update)) listener_.HandleMapChange();
}

}  // namespace fairfs
