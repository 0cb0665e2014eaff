#include "metadata/consensus_reporter.h"

#include "common/release.h"
#include "metadata/schema.h"
#include "security/handshake.h"

namespace fairfs {
namespace {

constexpr Duration kMaxReportAge = 3s;
constexpr Duration kMaxDiskReportAge = 30s;  // Without a leader, a shard tries the servers in turn.

std::vector<uint32_t> ListRemovedServers(KeyValueStore& store) {
  const Result<std::vector<KeyValue>> entries =
      store.Scan(MakePrefixRange(MakeKey(Table::kDisk)), SIZE_MAX, ScanOrder::kAscending);
  if (!entries) return {};
  std::map<ServerId, bool> is_in_use_by_server;
  for (const KeyValue& entry : *entries) {
    const Result<DiskInfo> disk = Decode<DiskInfo>(entry.value, UnknownFields::kSkip);
    if (!disk) return {};
    is_in_use_by_server[disk->server] |= disk->mode != DiskMode::kRemoved;
  }
  std::vector<uint32_t> servers;
  for (const auto& [server, is_in_use] : is_in_use_by_server) {
    if (!is_in_use) servers.push_back(server.value);
  }
  return servers;
}

}  // namespace

void ConsensusReporter::RegisterHandlers(Dispatcher& dispatcher) {
  dispatcher.Register<GetConsensusStatusRequest>(
      [this](const Peer&, const GetConsensusStatusRequest&, Callback<ConsensusStatus> done) {
        log_.Inspect([this, done = std::move(done)](Result<LogHealth> health) mutable {
          if (!health) return done(ForwardError(health));
          ConsensusStatus status = BuildStatus();
          status.member_failures = std::move(health->member_failures);
          status.etcd_member_count = health->member_count;
          done(std::move(status));
        });
      });
  dispatcher.Register<ReportEtcdMemberRequest>(
      [this](const Peer&, const ReportEtcdMemberRequest& request, Callback<ConsensusStatus> done) {
        waiting_members_[request.report.index] = {request.report, executor_.GetTime()};
        ConsensusStatus status = BuildStatus();
        status.removed_servers = ListRemovedServers(store_);
        done(std::move(status));
      });
  dispatcher.Register<AcceptMetadataLossRequest>(
      [this](const Peer&, const AcceptMetadataLossRequest& request, Callback<EmptyReply> done) {
        replica_.AcceptLoss(request.restart_index);
        accepted_offer_ = request.accepted_offer;
        done(EmptyReply());
      });
}

void ConsensusReporter::RecordHeartbeat(const HeartbeatRequest& heartbeat) {
  if (heartbeat.map_version != 0) map_holder_times_[heartbeat.server] = executor_.GetTime();
  for (const DiskReport& report : heartbeat.disks) {
    disk_report_times_[heartbeat.server] = executor_.GetTime();
    uint64_t& index = disk_log_indexes_[report.log_mark.log_id];
    index = std::max(index, report.log_mark.index);
  }
}

ConsensusStatus ConsensusReporter::BuildStatus() const {
  ConsensusStatus status{.replica = replica_.GetStatus(),
                         .is_loss_accepted = replica_.IsLossAccepted(),
                         .is_log_full = trimmer_.IsLogFull(),
                         .release = GetRelease(),
                         .is_superseded = is_superseded_,
                         .user_verification_failure = GetUserVerificationFailure(),
                         .accepted_offer = accepted_offer_};
  const TimePoint now = executor_.GetTime();
  for (const auto& [index, member] : waiting_members_) {
    if (now - member.report_time < kMaxReportAge) status.waiting_members.push_back(member.report);
  }
  for (const auto& [server, time] : map_holder_times_) {
    if (now - time < kMaxReportAge) status.map_holders.push_back(server.value);
  }
  DiskEvidence& evidence = status.disk_evidence.emplace();
  if (const auto entry = disk_log_indexes_.find(status.replica.witnessed.log_id);
      entry != disk_log_indexes_.end())
    evidence.mark = {entry->first, entry->second};
  for (const auto& [server, time] : disk_report_times_) {
    if (now - time < kMaxDiskReportAge) evidence.servers.push_back(server.value);
  }
  return status;
}

}  // namespace fairfs
