#include "metadata/etcd_maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace fairfs {
namespace {

using etcdserverpb::KV;
using etcdserverpb::Maintenance;

constexpr Duration kProbeTimeout = 800ms;
constexpr Duration kReclaimTimeout = 10min;
constexpr double kDefragmentationThreshold = 0.9;  // The fraction of the database file that is in use.

}  // namespace

EtcdMaintenance::EtcdMaintenance(EventLoop& loop, const std::deque<EtcdConnection>& connections,
                                 EtcdKeys keys, absl::AnyInvocable<void(size_t)> handle_leader)
    : connections_(connections),
      keys_(std::move(keys)),
      handle_leader_(std::move(handle_leader)),
      quota_bytes_(connections.size()),
      probed_heads_(connections.size()),
      is_silent_(connections.size()),
      probe_threads_(loop, connections.size()) {}

void EtcdMaintenance::Inspect(Callback<LogHealth> done) {
  next_round_callbacks_.push_back(std::move(done));
  if (running_probe_count_ == 0) StartRound();
}

void EtcdMaintenance::StartRound() {
  round_callbacks_ = std::exchange(next_round_callbacks_, {});
  round_health_ = {.member_failures = std::vector<std::string>(connections_.size())};
  running_probe_count_ = connections_.size();
  for (size_t index = 0; index < connections_.size(); ++index) {
    probe_threads_.Run<MemberUsage>(
        [this, index] { return ProbeMember(index); },
        [this, index](const Result<MemberUsage>& usage) {
          if (usage) {
            round_health_.used_fraction = std::max(round_health_.used_fraction, usage->used_fraction);
            round_health_.is_out_of_space |= usage->is_out_of_space;
            round_health_.member_count = std::max(round_health_.member_count, usage->member_count);
            if (usage->is_leader) handle_leader_(index);
          } else {
            round_health_.member_failures[index] = usage.error().message;
          }
          if (--running_probe_count_ != 0) return;
          const LogHealth health = std::move(round_health_);
          std::vector<Callback<LogHealth>> callbacks = std::exchange(round_callbacks_, {});
          if (!next_round_callbacks_.empty()) StartRound();
          for (Callback<LogHealth>& callback : callbacks) callback(health);
        });
  }
}

Result<etcdserverpb::RangeResponse> EtcdMaintenance::ReadHeadKey(const EtcdConnection& connection) const {
  etcdserverpb::RangeRequest request;
  request.set_key(keys_.GetHeadKey());
  return connection.Call(&KV::Stub::Range, request, kProbeTimeout);
}

std::vector<const EtcdConnection*> EtcdMaintenance::ListOtherMembers(size_t index, bool is_silent) const {
  std::vector<const EtcdConnection*> members;
  for (size_t other = 0; other < connections_.size(); ++other) {
    if (other != index && is_silent_[other] == is_silent) members.push_back(&connections_[other]);
  }
  return members;
}

// A member answers a linearizable read only once it has applied everything that was committed before it.
Result<EtcdMaintenance::MemberUsage> EtcdMaintenance::ProbeMember(size_t index) {
  const EtcdConnection& connection = connections_[index];
  double quota_bytes = std::exchange(quota_bytes_[index], 0);  // After a failure it may restart with another.
  const Result<EtcdHead> observed = FetchHead(connection, keys_, kProbeTimeout);
  is_silent_[index] = !observed;
  if (!observed) return ForwardError(observed);
  // The head of a member that has forked never changes.
  if (std::exchange(probed_heads_[index], observed->head).value_or(observed->head) == observed->head) {
    const Result<void> confirmed =
        ConfirmHead(connection, *observed, ListOtherMembers(index, /*is_silent=*/false), keys_);
    if (!confirmed && confirmed.error().code == ErrorCode::kCorrupt) return ForwardError(confirmed);
  }
  const auto list = connection.Call(&etcdserverpb::Cluster::Stub::MemberList,
                                    etcdserverpb::MemberListRequest(), kProbeTimeout);
  if (!list) return ForwardError(list);
  const auto status =
      connection.Call(&Maintenance::Stub::Status, etcdserverpb::StatusRequest(), kProbeTimeout);
  if (!status) return ForwardError(status);
  if (quota_bytes == 0) {
    const Result<double> fetched = connection.FetchQuotaBytes(kProbeTimeout);
    if (!fetched) return ForwardError(fetched);
    quota_bytes = *fetched;
  }
  quota_bytes_[index] = quota_bytes;
  const auto is_space_alarm = [](const std::string& error) {
    return error.find("NOSPACE") != std::string::npos;
  };
  return MemberUsage{static_cast<double>(status->db_size_in_use()) / quota_bytes,
                     std::ranges::any_of(status->errors(), is_space_alarm),
                     status->leader() == status->header().member_id(),
                     static_cast<uint32_t>(list->members_size())};
}

Result<void> EtcdMaintenance::ReclaimSpace() const {
  std::vector<const EtcdConnection*> members;
  etcdserverpb::CompactionRequest compaction;
  compaction.set_physical(true);
  for (const EtcdConnection& connection : connections_) {
    const auto response = ReadHeadKey(connection);
    if (!response) continue;
    members.push_back(&connection);
    compaction.set_revision(response->header().revision());
  }
  if (members.empty()) return MakeError(ErrorCode::kUnavailable, "no etcd member answers");
  // Fails if the history is already compacted to this revision.
  std::ignore = members[0]->Call(&KV::Stub::Compact, compaction, kReclaimTimeout);
  // The quota applies to the size of the file, which only a defragmentation reduces.
  for (const EtcdConnection* member : members) {
    const auto status =
        member->Call(&Maintenance::Stub::Status, etcdserverpb::StatusRequest(), kProbeTimeout);
    if (!status) return ForwardError(status);
    if (static_cast<double>(status->db_size_in_use()) >
        kDefragmentationThreshold * static_cast<double>(status->db_size()))
      continue;
    FAIRFS_RETURN_IF_ERROR(
        member->Call(&Maintenance::Stub::Defragment, etcdserverpb::DefragmentRequest(), kReclaimTimeout));
  }
  // A member that is still above its quota raises its alarm again at the next append.
  etcdserverpb::AlarmRequest request;
  request.set_alarm(etcdserverpb::NOSPACE);
  const auto active = members[0]->Call(&Maintenance::Stub::Alarm, request, kProbeTimeout);
  if (!active) return ForwardError(active);
  request.set_action(etcdserverpb::AlarmRequest::DEACTIVATE);
  for (const etcdserverpb::AlarmMember& alarm : active->alarms()) {
    request.set_member_id(alarm.member_id());
    FAIRFS_RETURN_IF_ERROR(members[0]->Call(&Maintenance::Stub::Alarm, request, kProbeTimeout));
  }
  spdlog::warn("etcd had reached its quota; compacted it and cleared {} alarms", active->alarms_size());
  return {};
}

}  // namespace fairfs
