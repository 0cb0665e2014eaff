#include "metadata/storage_contact.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <string_view>
#include <vector>

#include "protocol/lease_messages.h"
#include "protocol/timings.h"
#include "replication/attachment.h"

namespace fairfs {
namespace {

// With the interval of the leader's checks, this ends well before a client concludes that all leases have.
constexpr Duration kMaxSilence = 1200ms;
constexpr Duration kCheckInterval = 100ms;
static_assert(kMaxSilence + kCheckInterval <= kMaxIsolationDelay);

}  // namespace

MembershipRecord BuildMembership(const ClusterMap& map) {
  std::map<ServerId, std::string_view> domains;
  for (const DiskInfo& disk : map.disks) {
    if (disk.mode != DiskMode::kRemoved) domains.try_emplace(disk.server, disk.failure_domain);
  }
  MembershipRecord membership;
  for (const auto& [server, domain] : domains) membership.servers.push_back({server, std::string(domain)});
  return membership;
}

StorageContact::StorageContact(SpeculativeState& state, const ClusterMap& map)
    : state_(state),
      executor_(state.executor()),
      map_(map),
      follows_restore_(std::ranges::any_of(map.groups, IsDetached)),
      membership_(BuildMembership(map)) {
  for (auto& [key, record] :
       Transaction(state_).Scan<MembershipRecord>(MakePrefixRange(MakeKey(Table::kPastMembership)))) {
    past_memberships_[GetKeyInteger(key, 0)] = {std::move(record), /*is_from_earlier_term=*/true};
  }
  lifetime_.SchedulePeriodically(executor_, kCheckInterval, [this] { CheckPastMemberships(); });
}

void StorageContact::HandleCommit(const WriteSet& writes) {
  ForEachWrite<MembershipRecord>(writes, Table::kPastMembership, [&](std::string_view key, auto record) {
    if (record) past_memberships_[GetKeyInteger(key, 0)] = {std::move(*record)};
  });
  if (std::ranges::any_of(writes, [](const auto& write) { return GetTable(write.first) == Table::kDisk; }))
    membership_ = BuildMembership(map_);
}

void StorageContact::HandleHeartbeat(const HeartbeatRequest& request, ClockReading now) {
  if (IsIsolated()) inference_end_time_ = now.time + AddClockDrift(kSilenceAnswerLifetime);
  reported_map_versions_[request.server] = request.map_version;
  TimePoint& time = contact_times_.try_emplace(request.server, start_time_).first->second;
  // The heartbeat may have been delayed for any time, so its arrival proves nothing.
  if (request.leader_clock.clock_id == now.clock_id)
    time = std::clamp(request.leader_clock.time, time, now.time);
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
  for (const auto& [end_version, past] : past_memberships_)
    contact_time_ = std::min(contact_time_, FindSilenceStart(past.record, end_version).value_or(now));
  return contact_time_;
}

void StorageContact::CheckPastMemberships() {
  for (auto entry = past_memberships_.begin(); entry != past_memberships_.end();) {
    const uint64_t end_version = entry->first;
    PastMembership& past = entry->second;
    const std::optional<TimePoint> silence_start = FindSilenceStart(past.record, end_version);
    const auto is_awaited = [&](const MemberServer& member) {
      if (!MayHaveOlderMap(member.server, end_version)) return false;
      if (std::ranges::binary_search(membership_.servers, member.server, {}, &MemberServer::server))
        return true;
      const auto contact = contact_times_.find(member.server);
      if (contact == contact_times_.end())
        return !follows_restore_ && executor_.GetTime() - start_time_ < kRemovedServerTimeout;
      return !past.is_from_earlier_term || executor_.GetTime() - contact->second < kRemovedServerTimeout;
    };
    // Servers that are lost for good never report a later map, so their removal and a change of the leader
    // must end the wait, in either order.
    if (!silence_start || std::ranges::none_of(past.record.servers, is_awaited)) {
      Transaction transaction(state_);
      transaction.Erase(MakeKey(Table::kPastMembership, end_version));
      transaction.Submit();
      entry = past_memberships_.erase(entry);
      continue;
    }
    if (executor_.GetTime() - *silence_start > kSessionTimeout &&
        !std::exchange(past.has_logged_warning, true)) {
      spdlog::warn(
          "most of the {} storage servers before map version {} are silent; no session expires until they "
          "return, or until their disks are drained and the metadata leader has changed",
          past.record.servers.size(), end_version);
    }
    ++entry;
  }
}

bool StorageContact::MayHaveOlderMap(ServerId server, uint64_t end_version) const {
  const auto version = reported_map_versions_.find(server);
  return version == reported_map_versions_.end() || version->second < end_version;
}

std::optional<TimePoint> StorageContact::FindSilenceStart(const MembershipRecord& membership,
                                                          uint64_t end_version) const {
  std::set<std::string_view> domains;
  std::vector<std::pair<TimePoint, std::string_view>> contacts;
  for (const auto& [server, domain] : membership.servers) {
    domains.insert(domain);
    if (!MayHaveOlderMap(server, end_version)) continue;
    const auto contact = contact_times_.find(server);
    contacts.emplace_back(contact == contact_times_.end() ? start_time_ : contact->second, domain);
  }
  std::ranges::sort(contacts);
  // Clients do not accept the silence of one failure domain among several, so its failure holds nothing back.
  bool has_enough_domains = domains.size() == 1;
  for (size_t index = 0; index < contacts.size(); ++index) {
    has_enough_domains |= contacts[index].second != contacts.front().second;
    if (index >= membership.servers.size() / 2 && has_enough_domains) return contacts[index].first;
  }
  return std::nullopt;
}

}  // namespace fairfs
