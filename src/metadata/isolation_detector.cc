#include "metadata/isolation_detector.h"

#include <algorithm>
#include <utility>

namespace fairfs {
namespace {

// Long enough for a storage server to try every metadata server.
constexpr Duration kMaxHeartbeatAge = 2s;
// Longer than a follower's count of the heartbeats from before an election stays visible to the new leader.
constexpr Duration kIsolationTimeout = 3s;
constexpr uint32_t kMaxDoublingCount = 6;

}  // namespace

uint32_t IsolationDetector::CountReportingServers(TimePoint now) const {
  return std::ranges::count_if(heartbeat_times_,
                               [&](const auto& entry) { return now - entry.second < kMaxHeartbeatAge; });
}

bool IsolationDetector::DetectIsolation(const std::vector<MetadataServerStatus>& servers,
                                        size_t storage_server_count, TimePoint now) {
  if (servers.empty() && std::exchange(is_resigning_, false)) ++resignation_count_;
  const uint32_t own_count = CountReportingServers(now);
  std::optional<uint32_t> follower_count;
  for (const MetadataServerStatus& server : servers) {
    if (server.is_up && !server.is_leader)
      follower_count = std::max(follower_count.value_or(0), server.reporting_server_count);
  }
  const bool is_isolated =
      follower_count ? *follower_count > own_count
                     : servers.size() > 1 && (own_count == 0 || 2 * size_t{own_count} < storage_server_count);
  if (follower_count || (!servers.empty() && !is_isolated)) resignation_count_ = 0;
  isolated_check_count_ = is_isolated ? isolated_check_count_ + 1 : 0;
  is_resigning_ = isolated_check_count_ * kIsolationCheckInterval >=
                  kIsolationTimeout * (1 << std::min(resignation_count_, kMaxDoublingCount));
  return is_resigning_;
}

}  // namespace fairfs
