#include "metadata/replica_poller.h"

#include <algorithm>
#include <span>

#include "common/stepless_clock.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kPollTimeout = 500ms;
// An accepted loss waits this long for a server that has stopped answering, if its state is the latest.
constexpr Duration kRestartTimeout = 30s;
constexpr Duration kDownTimeout = 2s;
constexpr Duration kMaxReportTimeAge = 1min;

}  // namespace

ReplicaPoller::ReplicaPoller(Executor& executor, Transport& transport, LogReplica& replica,
                             const std::vector<Address>& addresses, size_t own_index)
    : executor_(executor), transport_(transport), replica_(replica), own_index_(own_index) {
  for (const Address& address : addresses) servers_.push_back({.address = address});
}

void ReplicaPoller::Start() {
  PollServers();
  executor_.SchedulePeriodically(kPollInterval, [this] { PollServers(); });
}

void ReplicaPoller::PollServers() {
  for (Server& server : servers_) {
    if (&server == &servers_[own_index_]) {
      RecordStatus(server, replica_.GetStatus());
    } else {
      SendRequest(transport_, server.address, GetReplicaStatusRequest{}, kPollTimeout,
                  [this, &server, send_time = executor_.GetTime()](const Result<ReplicaStatus>& status) {
                    const TimePoint now = executor_.GetTime();
                    if (status && status->report_time && now - send_time < SteplessClock::kMinStep) {
                      report_time_ = status->report_time;
                      report_receive_time_ = now;
                    }
                    RecordStatus(server, status);
                  });
    }
  }
}

void ReplicaPoller::RecordStatus(Server& server, const Result<ReplicaStatus>& status) {
  server.is_polled = true;
  server.has_answered_last_poll = status.has_value();
  if (status) {
    server.reply_time = executor_.GetTime();
    if (status->applied_index != server.status.applied_index || status->state == ReplicaState::kNeedsSnapshot)
      server.progress_time = server.reply_time;
    server.status = *status;
  }
  replica_.SetPeerEvidence(CollectEvidence());
}

PeerEvidence ReplicaPoller::CollectEvidence() const {
  PeerEvidence evidence{.is_complete = std::ranges::all_of(servers_, &Server::is_polled)};
  size_t up_count = 0;
  for (const Server& server : servers_) {
    evidence.marks.push_back(server.status.witnessed);
    if (IsUp(server)) ++up_count;
    if (!server.reply_time || executor_.GetTime() - *server.reply_time >= kRestartTimeout) continue;
    if (server.status.witnessed.log_id == servers_[own_index_].status.witnessed.log_id) {
      evidence.max_applied_index = std::max(evidence.max_applied_index, server.status.applied_index);
    } else if (was_superseded_ && server.status.applied_index != 0) {
      evidence.max_applied_index = UINT64_MAX;
    }
  }
  evidence.has_majority = 2 * up_count > servers_.size();
  return evidence;
}

std::optional<WallTime> ReplicaPoller::EstimateReportTime() const {
  const Duration age = executor_.GetTime() - report_receive_time_;
  if (!report_time_ || age > kMaxReportTimeAge) return std::nullopt;
  return *report_time_ + age;
}

bool ReplicaPoller::IsUp(const Server& server) const {
  return server.reply_time && executor_.GetTime() - *server.reply_time < kDownTimeout;
}

bool ReplicaPoller::AreAllWitnessing() const {
  return std::ranges::all_of(servers_, [](const Server& server) {
    return server.has_answered_last_poll && server.status.state == ReplicaState::kCurrent;
  });
}

bool ReplicaPoller::IsFirstServerUp() const {
  return std::ranges::none_of(std::span(servers_).first(own_index_), [this](const Server& server) {
    return IsUp(server) && server.status.state != ReplicaState::kNoLog;
  });
}

std::vector<MetadataServerStatus> ReplicaPoller::GetServerStatuses() const {
  std::vector<MetadataServerStatus> statuses;
  statuses.reserve(servers_.size());
  for (const Server& server : servers_) {
    statuses.push_back({.address = server.address,
                        .is_leader = statuses.size() == own_index_,
                        .is_up = IsUp(server),
                        .applied_index = server.status.applied_index,
                        .reporting_server_count = server.status.reporting_server_count});
  }
  return statuses;
}

}  // namespace fairfs
