#include "metadata/log_trimmer.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kTrimInterval = 2s;
constexpr Duration kDownTimeout = 2s;
// A server that restarts within this time catches up from the log, without a snapshot.
constexpr Duration kRetentionTimeout = 15s;

}  // namespace

LogTrimmer::LogTrimmer(Executor& executor, Transport& transport, ConsensusLog& log, const LogReplica& replica,
                       const std::vector<Address>& addresses, size_t own_index)
    : executor_(executor), transport_(transport), log_(log), replica_(replica), own_index_(own_index) {
  for (const Address& address : addresses) servers_.push_back({.address = address});
  PollServers();
  lifetime_.SchedulePeriodically(executor_, kPollInterval, [this] { PollServers(); });
  lifetime_.SchedulePeriodically(executor_, kTrimInterval, [this] { TrimLog(); });
}

void LogTrimmer::PollServers() {
  for (size_t index = 0; index < servers_.size(); ++index) {
    auto record = lifetime_.Guard([this, index](Result<ReplicaStatus> status) {
      if (!status) return;
      servers_[index].status = *status;
      servers_[index].reply_time = executor_.GetTime();
    });
    if (index == own_index_) {
      record(replica_.GetStatus());
    } else {
      SendRequest(transport_, servers_[index].address, GetReplicaStatusRequest{}, kPollInterval, record);
    }
  }
}

bool LogTrimmer::HasRepliedWithin(const Server& server, Duration duration) const {
  return server.reply_time && executor_.GetTime() - *server.reply_time < duration;
}

void LogTrimmer::TrimLog() {
  uint64_t index = UINT64_MAX;
  size_t up_count = 0;
  for (const Server& server : servers_) {
    if (HasRepliedWithin(server, kRetentionTimeout)) index = std::min(index, server.status.durable_index);
    if (HasRepliedWithin(server, kDownTimeout)) ++up_count;
  }
  if (up_count <= servers_.size() / 2 || index <= trimmed_index_) return;
  log_.Trim(index, lifetime_.Guard([this, index](Result<void> result) {
    if (result) trimmed_index_ = std::max(trimmed_index_, index);
  }));
}

std::vector<MetadataServerStatus> LogTrimmer::GetServerStatuses() const {
  std::vector<MetadataServerStatus> statuses;
  statuses.reserve(servers_.size());
  for (const Server& server : servers_) {
    statuses.push_back({.address = server.address,
                        .is_leader = statuses.size() == own_index_,
                        .is_up = HasRepliedWithin(server, kDownTimeout),
                        .applied_index = server.status.applied_index,
                        .reporting_server_count = server.status.reporting_server_count});
  }
  return statuses;
}

}  // namespace fairfs
