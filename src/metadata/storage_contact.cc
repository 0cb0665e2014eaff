#include "metadata/storage_contact.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <vector>

#include "protocol/lease_messages.h"

namespace fairfs {
namespace {

// With the interval of the leader's checks, this ends well before a client concludes that all leases have.
constexpr Duration kMaxSilence = 1200ms;
constexpr Duration kCheckInterval = 100ms;
static_assert(kMaxSilence + kCheckInterval <= kMaxIsolationDelay);

}  // namespace

void StorageContact::HandleHeartbeat(const HeartbeatRequest& request) {
  TimePoint& time = contact_times_.try_emplace(request.server, start_time_).first->second;
  time = std::max(time, executor_.GetTime() - std::clamp<Duration>(request.leader_silence, 0s, 1h));
}

bool StorageContact::IsIsolated() {
  const TimePoint contact_time = GetContactTime();
  return check_time_ - contact_time > kMaxSilence;
}

TimePoint StorageContact::GetContactTime() {
  const TimePoint now = executor_.GetTime();
  if (now - check_time_ < kCheckInterval) return contact_time_;
  check_time_ = contact_time_ = now;
  std::set<ServerId> servers;
  std::set<std::string_view> domains;
  std::vector<std::pair<TimePoint, std::string_view>> contacts;
  for (const DiskInfo& disk : map_.disks) {
    if (disk.mode == DiskMode::kRemoved || !servers.insert(disk.server).second) continue;
    domains.insert(disk.failure_domain);
    const auto contact = contact_times_.find(disk.server);
    contacts.emplace_back(contact == contact_times_.end() ? start_time_ : contact->second,
                          disk.failure_domain);
  }
  std::ranges::sort(contacts);
  // Clients do not accept the silence of one failure domain among several, so its failure holds nothing back.
  bool has_enough_domains = domains.size() == 1;
  for (size_t index = 0; index < contacts.size(); ++index) {
    has_enough_domains |= contacts[index].second != contacts.front().second;
    if (index >= contacts.size() / 2 && has_enough_domains) return contact_time_ = contacts[index].first;
  }
  return contact_time_;
}

}  // namespace fairfs
