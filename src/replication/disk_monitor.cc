#include "replication/disk_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "replication/attachment.h"

namespace fairfs {
namespace {

// Longer than a lease grant, so a failover does not wait for the lease as well. Heartbeats never queue
// behind disk work, and a queue in the network extends this by Observation::latency_allowance.
constexpr Duration kFailureTimeout = 1400ms;
// Applies if a peer's requests to the disk are refused too. An overloaded server is late but refuses nothing.
constexpr Duration kRefusedFailureTimeout = 2 * kHeartbeatInterval + 50ms;
constexpr Duration kLeaderDiscoveryTime = 3s;  // For the shards to find a new leader.
constexpr Duration kRecentReportAge = 3 * kHeartbeatInterval;
constexpr Duration kMaxClockStep = 250ms;
// A link counts against both ends from the first time, and is acted on at the second.
constexpr Duration kSuspectSilence = 800ms;
constexpr Duration kBrokenSilence = 1600ms;
constexpr Duration kReturnGraceTime = 5 * kHeartbeatInterval;
constexpr Duration kSuspensionTime = 10s;
constexpr Duration kSuspensionMemory = 2min;

}  // namespace

void DiskMonitor::AdvanceClock(TimePoint now) {
  clock_ += std::clamp<Duration>(now - last_time_, 1ns, kMaxClockStep);
  last_time_ = now;
}

void DiskMonitor::HandleHeartbeat(const ClusterMap& map, const HeartbeatRequest& heartbeat) {
  for (size_t index = disks_by_uuid_.size(); index < map.disks.size(); ++index) {
    disks_by_uuid_[map.disks[index].uuid] = map.disks[index].id;
  }
  // The sender still serves groups under a map from before the restore. The reply makes it start again.
  if (heartbeat.map_version != 0 && heartbeat.map_version < map.GetIdentity().restore_stamp) return;
  for (const DiskReport& report : heartbeat.disks) {
    const auto known = disks_by_uuid_.find(report.uuid);
    const uint64_t incarnation =
        known == disks_by_uuid_.end() ? 0 : map.disks[known->second.value].incarnation;
    if (report.incarnation == incarnation) {
      Observation& observation = observations_[report.uuid];
      // A late report is no evidence that the disk is still running.
      if (observation.report.incarnation == incarnation && report.number <= observation.report.number)
        continue;
      if (!std::ranges::includes(observation.report.damaged_groups, report.damaged_groups, {},
                                 &GroupEpoch::group, &GroupEpoch::group)) {
        observation.damage_time = clock_;
      }
      if (clock_ - observation.report_time >= kFailureTimeout) observation.return_time = clock_;
      observation.report = report;
      observation.report_time = clock_;
      observation.latency_allowance = ComputeLatencyAllowance(heartbeat.latency);
      RecordRefusals(map, report);
    } else if (report.replaced_incarnation == incarnation && report.failure.empty() &&
               (CheckDiskIdentity(map, report.uuid, report.file_system, !report.stored_groups.empty()) ||
                (adopted_uuids_.contains(report.uuid) && MayAdoptDisk(map, report.file_system)))) {
      registrations_[report.uuid] = {heartbeat.server, heartbeat.failure_domain, heartbeat.address, report};
    }
  }
}

void DiskMonitor::RecordRefusals(const ClusterMap& map, const DiskReport& report) {
  for (const SilentPeer& peer : report.silent_peers) {
    const DiskInfo* disk = peer.is_refused ? map.FindDisk(peer.disk) : nullptr;
    const auto observation = disk == nullptr ? observations_.end() : observations_.find(disk->uuid);
    if (observation != observations_.end()) observation->second.refusal_time = clock_;
  }
}

std::vector<DiskMonitor::Registration> DiskMonitor::TakeRegistrations() {
  std::vector<Registration> registrations;
  for (auto& [uuid, registration] : std::exchange(registrations_, {}))
    registrations.push_back(std::move(registration));
  std::ranges::sort(registrations, {},
                    [](const Registration& entry) { return std::pair(entry.server, entry.report.slot); });
  return registrations;
}

void DiskMonitor::RecordRegistration(const DiskReport& report) {
  observations_[report.uuid] = {
      .report = report, .report_time = clock_, .return_time = clock_, .registration_time = clock_};
}

void DiskMonitor::ExpireReport(const DiskInfo& disk) {
  Observation& observation = observations_[disk.uuid];
  observation.report.incarnation = disk.incarnation;
  observation.report_time = clock_ - kFailureTimeout;
  observation.latency_allowance = {};
}

void DiskMonitor::SuspendUnreachableDisks(const ClusterMap& map) {
  const auto is_reporting = [&](const DiskInfo* disk) {
    return disk != nullptr && IsConfirmedAfter(*disk, {});
  };
  std::map<DiskId, std::set<DiskId>> unreachable;
  std::set<std::pair<DiskId, DiskId>> silent_links;  // The second disk does not answer the first.
  std::vector<std::pair<DiskId, DiskId>> broken_links;
  for (const DiskInfo& disk : map.disks) {
    if (!is_reporting(&disk)) continue;
    for (const SilentPeer& peer : FindReport(disk)->silent_peers) {
      const DiskInfo* other = map.FindDisk(peer.disk);
      if (peer.silence < kSuspectSilence || !is_reporting(other)) continue;
      // If either end has just restarted or resumed, the silence is over, but has not been reported as over.
      if (clock_ - std::max(FindObservation(disk)->return_time, FindObservation(*other)->return_time) <
          kReturnGraceTime)
        continue;
      const auto& reverse = FindReport(*other)->silent_peers;
      const auto is_mutual = [&](const SilentPeer& entry) {
        return entry.disk == disk.id && entry.silence >= kSuspectSilence;
      };
      unreachable[disk.id].insert(peer.disk);
      unreachable[peer.disk].insert(disk.id);
      silent_links.emplace(disk.id, peer.disk);
      const Duration timeout =
          (std::ranges::any_of(reverse, is_mutual) ? kBrokenSilence : 2 * kBrokenSilence) +
          FindObservation(disk)->latency_allowance + FindObservation(*other)->latency_allowance;
      if (peer.silence >= timeout) broken_links.emplace_back(disk.id, peer.disk);
    }
  }
  // Suspending the only synced member of a group would not let that group continue.
  const auto get_blame = [&](DiskId disk, DiskId other) {
    const bool is_only_copy = std::ranges::any_of(map.groups, [&](const GroupInfo& group) {
      return group.members.front().disk == disk && group.CountSyncedMembers() == 1 &&
             group.FindMember(other) != nullptr;
    });
    return std::tuple(!is_only_copy, unreachable[disk].size(), silent_links.contains({other, disk}), disk);
  };
  for (const auto& [first, second] : broken_links) {
    if (!IsUp(map.disks[first.value]) || !IsUp(map.disks[second.value])) continue;
    const DiskId suspended = get_blame(first, second) > get_blame(second, first) ? first : second;
    spdlog::warn("disks {} and {} cannot reach each other; suspending disk {}", first, second, suspended);
    observations_.at(map.disks[suspended.value].uuid).suspension_end = clock_ + kSuspensionTime;
  }
}

const DiskMonitor::Observation* DiskMonitor::FindObservation(const DiskInfo& disk) const {
  const auto entry = observations_.find(disk.uuid);
  return entry != observations_.end() && entry->second.report.incarnation == disk.incarnation ? &entry->second
                                                                                              : nullptr;
}

const DiskReport* DiskMonitor::FindReport(const DiskInfo& disk) const {
  const Observation* observation = FindObservation(disk);
  return observation == nullptr ? nullptr : &observation->report;
}

StoredGroup DiskMonitor::GetStoredGroup(const DiskInfo& disk, GroupId group) const {
  const DiskReport* report = FindReport(disk);
  if (report == nullptr) return {group};
  const auto entry = std::ranges::lower_bound(report->stored_groups, group, {}, &StoredGroup::group);
  return entry != report->stored_groups.end() && entry->group == group ? *entry : StoredGroup{group};
}

uint64_t DiskMonitor::GetHighestSequence(const DiskInfo& disk) const {
  const DiskReport* report = FindReport(disk);
  return std::max(disk.sequence_floor, report == nullptr ? 0 : report->log_sequence);
}

uint64_t DiskMonitor::GetFreeBytes(const DiskInfo& disk) const {
  const DiskReport* report = FindReport(disk);
  return report == nullptr ? disk.recorded_free_bytes : report->free_bytes;
}

bool DiskMonitor::IsUp(const DiskInfo& disk) const {
  const Observation* observation = FindObservation(disk);
  if (observation == nullptr) return disk.is_up && clock_ < kLeaderDiscoveryTime;
  const Duration timeout = observation->refusal_time > observation->report_time
                               ? kRefusedFailureTimeout
                               : kFailureTimeout + observation->latency_allowance;
  return observation->report.failure.empty() && clock_ - observation->report_time < timeout &&
         clock_ >= observation->suspension_end;
}

bool DiskMonitor::IsSuspended(const DiskInfo& disk) const {
  const Observation* observation = FindObservation(disk);
  return observation != nullptr && clock_ < observation->suspension_end;
}

bool DiskMonitor::WasSuspended(const DiskInfo& disk) const {
  const Observation* observation = FindObservation(disk);
  return observation != nullptr && observation->suspension_end != Duration() &&
         clock_ < observation->suspension_end + kSuspensionMemory;
}

bool DiskMonitor::IsConfirmedAfter(const DiskInfo& disk, Duration time) const {
  const Observation* observation = FindObservation(disk);
  return observation != nullptr && IsUp(disk) &&
         observation->report_time > std::max(time, clock_ - kRecentReportAge);
}

Duration DiskMonitor::GetDamageTime(const DiskInfo& disk) const {
  const Observation* observation = FindObservation(disk);
  return observation == nullptr ? Duration() : observation->damage_time;
}

Duration DiskMonitor::GetRegistrationTime(const DiskInfo& disk) const {
  const Observation* observation = FindObservation(disk);
  return observation == nullptr ? Duration() : observation->registration_time;
}

}  // namespace fairfs
