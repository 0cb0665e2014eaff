#include "cluster/cluster_probe.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <map>

#include "security/process_identity.h"

namespace fairfs {
namespace {

constexpr Duration kStatusTimeout = 1s;

}  // namespace

ClusterProbe::ClusterProbe(const ClusterConfig& config)
    : config_(config),
      loop_(EventLoop::Create()),
      transport_options_(LoadClientTransportOptions(config.security)),
      transport_(loop_->CreateTransport(transport_options_.value_or(TransportOptions()))),
      leader_(*transport_, config.ListMetadataAddresses()) {}

Result<ClusterStatus> ClusterProbe::GetStatus() {
  FAIRFS_RETURN_IF_ERROR(transport_options_);
  Result<ClusterStatus> status;
  for (size_t attempt = 0; attempt < config_.metadata_servers.size(); ++attempt) {
    leader_.Send(GetClusterStatusRequest{{.credentials = {geteuid(), getegid()}}}, kStatusTimeout,
                 [&](Result<ClusterStatus> reply) {
                   status = std::move(reply);
                   loop_->Stop();
                 });
    loop_->Run();
    if (status) return status;
  }
  return MakeError(ErrorCode::kUnavailable, "no metadata leader answers ({})", status.error().message);
}

Result<void> ClusterProbe::CheckMetadataServersUp(std::span<const uint32_t> indexes) {
  const Result<ClusterStatus> status = GetStatus();
  if (!status) return ForwardError(status);
  for (const uint32_t index : indexes) {
    if (index < status->metadata_servers.size() && !status->metadata_servers[index].is_up)
      return MakeError(ErrorCode::kUnavailable, "metadata server {} does not answer the leader", index);
  }
  return {};
}

Result<void> ClusterProbe::CheckDisksUp(std::span<const ServerId> servers, TimePoint start_time) {
  const Duration max_heartbeat_age = std::chrono::steady_clock::now() - start_time;
  const Result<ClusterStatus> status = GetStatus();
  if (!status) return ForwardError(status);
  std::map<std::pair<ServerId, uint32_t>, std::string> failures;  // Of the disks that have reported.
  for (size_t index = 0; index < std::min(status->disks.size(), status->map.disks.size()); ++index) {
    const DiskInfo& disk = status->map.disks[index];
    const DiskHealth& report = status->disks[index];
    if (report.heartbeat_age.value_or(Duration::max()) > max_heartbeat_age) continue;
    if (disk.is_up || disk.mode == DiskMode::kRemoved || !report.failure.empty()) {
      failures[{disk.server, disk.slot}] = report.failure;
    }
  }
  std::vector<std::string> warnings;
  for (const ServerId server : servers) {
    const std::vector<DiskConfig>& disks = config_.storage_servers[server.value].disks;
    for (uint32_t slot = 0; slot < disks.size(); ++slot) {
      const auto failure = failures.find({server, slot});
      if (failure == failures.end()) {
        return MakeError(ErrorCode::kUnavailable, "disk {} of storage server {} is not up", disks[slot].path,
                         server);
      }
      if (!failure->second.empty()) warnings.push_back(disks[slot].path + " is offline: " + failure->second);
    }
  }
  for (const std::string& warning : warnings) spdlog::warn("{}", warning);
  return {};
}

}  // namespace fairfs
