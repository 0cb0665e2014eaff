#include "metadata/storage_contact.h"

#include <algorithm>
#include <set>
#include <string_view>

namespace fairfs {
namespace {

// With the interval of the leader's checks, this ends well before a client concludes that all leases have.
constexpr Duration kMaxSilence = 1200ms;
constexpr Duration kCheckInterval = 100ms;

}  // namespace

void StorageContact::HandleHeartbeat(const HeartbeatRequest& request) {
  TimePoint& time = contact_times_.try_emplace(request.server, start_time_).first->second;
  time = std::max(time, executor_.GetTime() - std::clamp<Duration>(request.leader_silence, 0s, 1h));
}

bool StorageContact::IsIsolated() {
  const TimePoint now = executor_.GetTime();
  if (now - check_time_ < kCheckInterval) return is_isolated_;
  check_time_ = now;
  std::set<ServerId> servers;
  std::set<std::string_view> domains;
  std::set<std::string_view> silent_domains;
  size_t silent_count = 0;
  for (const DiskInfo& disk : map_.disks) {
    if (disk.mode == DiskMode::kRemoved || !servers.insert(disk.server).second) continue;
    domains.insert(disk.failure_domain);
    const auto contact = contact_times_.find(disk.server);
    if (now - (contact == contact_times_.end() ? start_time_ : contact->second) <= kMaxSilence) continue;
    ++silent_count;
    silent_domains.insert(disk.failure_domain);
  }
  // Clients do not accept the silence of one failure domain among several, so its failure holds nothing back.
  is_isolated_ = silent_count > servers.size() / 2 && (silent_domains.size() > 1 || domains.size() == 1);
  return is_isolated_;
}

}  // namespace fairfs
