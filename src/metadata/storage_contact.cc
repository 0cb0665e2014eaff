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

void StorageContact::HandleMapChange() {
  if (std::exchange(membership_version_, map_.version) == map_.version) return;
  Membership membership;
  for (const DiskInfo& disk : map_.disks) {
    if (disk.mode != DiskMode::kRemoved) membership.try_emplace(disk.server, disk.failure_domain);
  }
  if (membership != membership_)
    past_memberships_.emplace(map_.version, std::exchange(membership_, std::move(membership)));
}

void StorageContact::HandleHeartbeat(const HeartbeatRequest& request) {
  reported_map_versions_[request.server] = request.map_version;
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
  contact_time_ = FindSilenceStart(membership_, UINT64_MAX).value_or(now);
  for (auto entry = past_memberships_.begin(); entry != past_memberships_.end();) {
    const std::optional<TimePoint> silence_start = FindSilenceStart(entry->second, entry->first);
    contact_time_ = std::min(contact_time_, silence_start.value_or(now));
    entry = silence_start ? std::next(entry) : past_memberships_.erase(entry);
  }
  return contact_time_;
}

std::optional<TimePoint> StorageContact::FindSilenceStart(const Membership& membership,
                                                          uint64_t end_version) const {
  std::set<std::string_view> domains;
  std::vector<std::pair<TimePoint, std::string_view>> contacts;
  for (const auto& [server, domain] : membership) {
    domains.insert(domain);
    const auto version = reported_map_versions_.find(server);
    if (version != reported_map_versions_.end() && version->second >= end_version) continue;
    const auto contact = contact_times_.find(server);
    contacts.emplace_back(contact == contact_times_.end() ? start_time_ : contact->second, domain);
  }
  std::ranges::sort(contacts);
  // Clients do not accept the silence of one failure domain among several, so its failure holds nothing back.
  bool has_enough_domains = domains.size() == 1;
  for (size_t index = 0; index < contacts.size(); ++index) {
    has_enough_domains |= contacts[index].second != contacts.front().second;
    if (index >= membership.size() / 2 && has_enough_domains) return contacts[index].first;
  }
  return std::nullopt;
}

}  // namespace fairfs
