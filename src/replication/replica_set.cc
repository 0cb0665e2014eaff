#include "replication/replica_set.h"

#include <spdlog/spdlog.h>

#include "replication/group_recovery.h"

namespace fairfs {
namespace {

// Exceeds a jumbo frame.
constexpr size_t kLeasePaddingSize = 16 * kKiB;
constexpr Duration kFullMemberReportTime = 2s;

}  // namespace

ReplicaSet::ReplicaSet(DiskContext context, uint64_t incarnation, TimePoint start_time)
    : disk_(std::move(context)), incarnation_(incarnation), leases_(start_time) {
  disk_.run_clock = ReplicaRunClock(disk_.map.disks.at(disk_.disk.value).server);
  disk_.executor.SchedulePeriodically(kReplicaLeaseRenewalInterval, [this] {
    RenewLeases(/*is_periodic=*/true);
    for (const auto& [group, replica] : replicas_) {
      replica->RecordCommittedVersions();
      replica->ResumeLeaseWaiters();
    }
    DropObsoleteGroups();
  });
  HandleMapChange();
}

void ReplicaSet::HandleMapChange() {
  if (is_shut_down_) return;
  for (const GroupInfo& group : disk_.map.groups) {
    const GroupMember* member = group.FindMember(disk_.disk);
    const bool is_member = member != nullptr && member->incarnation == incarnation_;
    if (const auto entry = replicas_.find(group.id); entry != replicas_.end()) {
      const std::shared_ptr<GroupReplica> replica = entry->second;
      if (replica->context()->info.epoch == group.epoch) {
        replica->UpdateInfo(group);
        continue;
      }
      replicas_.erase(entry);
      replica->Retire();
      if (!is_member) disk_.storage.FenceGroup(group.id, [] {});
    }
    if (!is_member) continue;
    spdlog::debug("disk {}: entering epoch {} of group {}", disk_.disk, group.epoch, group.id);
    auto replica = std::make_shared<GroupReplica>(disk_, group, leases_, [this] { ScheduleLeaseRenewal(); });
    replicas_.emplace(group.id, replica);
    replica->Start();
  }
}

void ReplicaSet::Shutdown() {
  is_shut_down_ = true;
  for (const auto& [group, replica] : std::exchange(replicas_, {})) replica->Retire();
}

Result<std::shared_ptr<GroupReplica>> ReplicaSet::FindReplica(GroupId group, Epoch epoch) const {
  const auto entry = replicas_.find(group);
  if (entry == replicas_.end() || entry->second->context()->info.epoch != epoch) {
    return MakeError(ErrorCode::kEpochMismatch, "disk {} is not in epoch {} of group {}", disk_.disk, epoch,
                     group);
  }
  if (!entry->second->IsFenced()) {
    return MakeError(ErrorCode::kUnavailable, "disk {} is entering epoch {} of group {}", disk_.disk, epoch,
                     group);
  }
  return entry->second;
}

bool ReplicaSet::HasLeftGroup(GroupId group, Epoch epoch) const {
  const GroupInfo* info = disk_.map.FindGroup(group);
  return info != nullptr && info->epoch == epoch && info->FindMember(disk_.disk) == nullptr;
}

LeaseReply ReplicaSet::HandleLeaseRequest(const LeaseRequest& request) {
  LeaseReply reply{.standing_budget = disk_.space.GetStandingBudget(disk_.GetFreeBytes())};
  for (const LeaseEntry& entry : request.entries) {
    const auto replica = FindReplica(entry.group, entry.epoch);
    if (!replica) continue;
    leases_.RecordGrant(entry.group, request.sender, disk_.executor.GetTime());
    reply.granted.push_back({entry.group, entry.epoch});
    (*replica)->HandleCommitNotice(entry.committed_below);
  }
  return reply;
}

void ReplicaSet::FillReport(DiskReport& report) const {
  report.remainder_bytes = report.free_bytes - std::min(report.free_bytes, disk_.GetFreeBytes());
  for (const auto& [group, replica] : replicas_) {
    const GroupEpoch group_epoch{group, replica->context()->info.epoch};
    const auto damaged = disk_.damaged_objects.lower_bound({group});
    // If this member stayed synced during the retries, a restart of the other would make it the only source.
    const bool has_unreadable_page = disk_.GetStore().HasUnreadablePage(group);
    if (has_unreadable_page || (damaged != disk_.damaged_objects.end() && damaged->group == group)) {
      report.damaged_groups.push_back(group_epoch);
    }
    const std::map<DiskId, OverwriteRefusals>& refusals = replica->context()->overwrite_refusals;
    const auto latest =
        std::ranges::max_element(refusals, {}, [](const auto& entry) { return entry.second.last_time; });
    if (latest != refusals.end() &&
        disk_.executor.GetTime() - latest->second.last_time < kFullMemberReportTime) {
      report.full_members.push_back({group, latest->first});
    }
    if (replica->IsBackfilled() && (!has_unreadable_page || replica->context()->IsSynced()))
      report.backfilled_groups.push_back(group_epoch);
  }
  for (const GroupId group : disk_.GetStore().ListGroups()) {
    if (!replicas_.contains(group) && !dropping_groups_.contains(group))
      report.retained_groups.push_back(group);
  }
  for (const auto& [peer, count] : unanswered_renewal_counts_) {
    const bool is_refused = refusing_peers_.contains(peer);
    if (count > 1 || is_refused)
      report.silent_peers.push_back({peer, (count - 1) * kReplicaLeaseRenewalInterval, is_refused});
  }
}

void ReplicaSet::ScheduleLeaseRenewal() {
  if (std::exchange(is_renewal_scheduled_, true)) return;
  disk_.executor.Post([this] {
    is_renewal_scheduled_ = false;
    RenewLeases(/*is_periodic=*/false);
  });
}

void ReplicaSet::RenewLeases(bool is_periodic) {
  std::map<DiskId, std::vector<LeaseEntry>> entries_by_peer;
  for (const auto& [group, replica] : replicas_) {
    for (const GroupMember& peer : replica->context()->ListPeers()) {
      entries_by_peer[peer.disk].push_back(replica->BuildLeaseEntry());
    }
  }
  std::erase_if(unanswered_renewal_counts_,
                [&](const auto& entry) { return !entries_by_peer.contains(entry.first); });
  std::erase_if(refusing_peers_, [&](DiskId peer) { return !entries_by_peer.contains(peer); });
  const TimePoint send_time = disk_.executor.GetTime();
  std::erase_if(disk_.padding_end_times, [&](const auto& entry) { return entry.second <= send_time; });
  for (auto& [peer, entries] : entries_by_peer) {
    if (is_periodic) ++unanswered_renewal_counts_[peer];
    const Buffer padding = disk_.padding_end_times.contains(peer)
                               ? Buffer::CopyFrom(std::string(kLeasePaddingSize, '\0'))
                               : Buffer();
    const Address& address = disk_.map.disks[peer.value].address;
    disk_.transport.ReconnectIfSilent(address, Lane::kControl, kReplicaLeaseDuration);
    SendRequest(disk_.transport, address, Lane::kControl, LeaseRequest{peer, disk_.disk, std::move(entries)},
                padding, kLateReplyTimeout,
                [this, grantor = peer, send_time](Result<WithPayload<LeaseReply>> reply) {
                  refusing_peers_.erase(grantor);
                  if (reply) return HandleLeaseReply(grantor, send_time, reply->body);
                  if (disk_.executor.GetTime() - send_time < kReplicaLeaseRenewalInterval)
                    refusing_peers_.insert(grantor);
                });
  }
}

void ReplicaSet::HandleLeaseReply(DiskId peer, TimePoint send_time, const LeaseReply& reply) {
  unanswered_renewal_counts_.erase(peer);
  const TimePoint now = disk_.executor.GetTime();
  disk_.peer_latencies[peer] = now - send_time;
  for (const GroupEpoch& granted : reply.granted) {
    leases_.RecordLease(granted, peer, send_time, now);
    const auto replica = FindReplica(granted.group, granted.epoch);
    if (!replica) continue;
    if (now - send_time < kReplicaLeaseDuration) (*replica)->SetStandingBudget(peer, reply.standing_budget);
    (*replica)->ResumeLeaseWaiters();
  }
}

void ReplicaSet::DropObsoleteGroups() {
  if (is_shut_down_) return;
  // The cleaner and the replay of the log find lost pages too.
  const std::vector<ObjectId> lost_pages = disk_.GetStore().ListDamagedObjects(ObjectDamage::kLostPage);
  disk_.damaged_objects = {lost_pages.begin(), lost_pages.end()};
  for (const GroupId id : disk_.GetStore().ListGroups()) {
    const GroupInfo* group = disk_.map.FindGroup(id);
    // Until the group has two full copies, this one is the second copy of older writes, and it makes a
    // return to the group incremental.
    if (group == nullptr || group->FindMember(disk_.disk) != nullptr ||
        !HasTwoFullCopies(disk_.map.disks, *group) || group->is_merging) {
      continue;
    }
    if (!offers_.HasOffered(*group) || !dropping_groups_.insert(id).second) continue;
    disk_.copy_histories.erase(id);
    disk_.storage.SubmitWrite({.job = kUrgentJob}, /*is_replica=*/false, DropGroupRecord{id}, Buffer(),
                              [this, id](const Result<ServiceReceipt>&) { dropping_groups_.erase(id); });
  }
}

}  // namespace fairfs
