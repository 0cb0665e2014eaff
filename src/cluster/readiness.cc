#include "cluster/readiness.h"

#include <spdlog/spdlog.h>

#include <map>

namespace fairfs {

Result<void> CheckDisksUp(const ClusterConfig& config, const ClusterStatus& status,
                          std::span<const ServerId> servers, Duration max_heartbeat_age) {
  std::map<std::pair<ServerId, uint32_t>, std::string> failures;  // Of the disks that have reported.
  for (size_t index = 0; index < std::min(status.disks.size(), status.map.disks.size()); ++index) {
    const DiskInfo& disk = status.map.disks[index];
    const DiskHealth& report = status.disks[index];
    if (report.heartbeat_age.value_or(Duration::max()) > max_heartbeat_age) continue;
    if (disk.is_up || disk.mode == DiskMode::kRemoved || !report.failure.empty()) {
      failures[{disk.server, disk.slot}] = report.failure;
    }
  }
  std::vector<std::string> warnings;
  for (const ServerId server : servers) {
    const std::vector<DiskConfig>& disks = config.storage_servers[server.value].disks;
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
