#include "storage_server/disk_maintenance.h"

#include <algorithm>

#include "replication/repair.h"

namespace fairfs {
namespace {

constexpr Duration kOrphanScanInterval = 30s;
constexpr Duration kUnusedObjectScanInterval = 5s;
constexpr size_t kOrphanScanObjectCount = 1024;
constexpr Duration kRestoreInterval = 1s;
constexpr Duration kMaxRestoreDelay = 10min;
constexpr Duration kProbeInterval = 500ms;
constexpr uint64_t kProbeLength = kMiB;

}  // namespace

DiskMaintenance::DiskMaintenance(ReplicaSet& replicas, LeaderClient& leader, StoreScheduler& scheduler,
                                 const ChunkMaintenance& chunks, Duration scrub_period)
    : replicas_(replicas),
      disk_(replicas.context()),
      leader_(leader),
      scheduler_(scheduler),
      chunks_(chunks),
      scrub_period_(scrub_period) {
  // A random start lets a disk that restarts often cover all of its groups.
  const std::vector<GroupId> groups = disk_.GetStore().ListGroups();
  if (!groups.empty()) scrub_cursor_.group = groups[disk_.executor.GenerateRandom() % groups.size()];
  disk_.executor.ScheduleAfter(GetFirstScrubDelay(scrub_period), [this] { ScrubNextObject(); });
  disk_.executor.SchedulePeriodically(kOrphanScanInterval, [this] { CollectOrphans(); });
  disk_.executor.SchedulePeriodically(kRestoreInterval, [this] { StartRestores(); });
  if (disk_.map.GetIdentity().restore_stamp != 0)
    disk_.executor.ScheduleAfter(kUnusedObjectScanInterval, [this] { ReportRestoredObjects({}); });
  ProbeIfSlow();
}

void DiskMaintenance::StartRestores() {
  std::map<GroupId, size_t> object_counts;
  for (const ObjectId& object : disk_.GetStore().ListDamagedObjects(ObjectDamage::kLostPieces))
    ++object_counts[object.group];
  std::erase_if(restores_, [&](const auto& entry) {
    return !entry.second.is_running && !object_counts.contains(entry.first);
  });
  for (const auto& [id, object_count] : object_counts) {
    const GroupInfo* group = disk_.map.FindGroup(id);
    if (group == nullptr) continue;
    const auto replica = replicas_.FindReplica(id, group->epoch);
    Restore& restore = restores_[id];
    if (!replica || !(*replica)->context()->IsSynced() || restore.is_running) continue;
    if (std::exchange(restore.epoch, group->epoch) != group->epoch) restore.delay = {};
    if (std::exchange(restore.object_count, object_count) < object_count) restore.delay = {};
    if (disk_.executor.GetTime() < restore.end_time + restore.delay) continue;
    std::vector<GroupMember> peers = (*replica)->context()->ListPeers();
    std::erase_if(peers, [](const GroupMember& peer) { return !peer.is_synced; });
    if (peers.empty()) continue;
    restore.is_running = true;
    RestoreLostPieces((*replica)->context(), peers.front().disk, [this, &restore](const Result<EmptyReply>&) {
      restore.is_running = false;
      restore.end_time = disk_.executor.GetTime();
      restore.delay = std::min<Duration>(restore.delay * 3 / 2 + kRestoreInterval / 2, kMaxRestoreDelay);
    });
  }
}

std::vector<ObjectSummary> DiskMaintenance::TakeObjects(ObjectId& cursor, size_t max_count) const {
  std::vector<ObjectSummary> objects = disk_.GetStore().ListObjects(cursor, max_count);
  if (objects.empty()) {
    std::vector<GroupId> groups = disk_.GetStore().ListGroups();
    if (groups.empty()) return {};
    std::sort(groups.begin(), groups.end());
    const auto next = std::upper_bound(groups.begin(), groups.end(), cursor.group);
    cursor = {next == groups.end() ? groups.front() : *next};
    objects = disk_.GetStore().ListObjects(cursor, max_count);
  }
  if (!objects.empty()) cursor = GetSuccessor(objects.back().object);
  return objects;
}

void DiskMaintenance::ScrubNextObject() {
  const auto continue_after = [this](Duration delay) {
    disk_.executor.ScheduleAfter(delay, [this] { ScrubNextObject(); });
  };
  const ObjectId cursor = scrub_cursor_;
  const uint64_t offset = std::exchange(scrub_offset_, 0);
  const std::vector<ObjectSummary> objects = TakeObjects(scrub_cursor_, 1);
  const GroupInfo* group = objects.empty() ? nullptr : disk_.map.FindGroup(objects.front().object.group);
  if (objects.empty()) scrub_pacer_.Reset();
  if (group == nullptr) return continue_after(kIdleScrubDelay);
  const auto replica = replicas_.FindReplica(group->id, group->epoch);
  if (!replica) return continue_after(kIdleScrubDelay);

  const StoreUsage usage = disk_.GetStore().GetUsage();
  const uint64_t used_bytes = usage.capacity_bytes - usage.free_bytes;
  const uint64_t total_bytes = used_bytes - std::min(used_bytes, chunks_.CountStoredBytes());
  const ObjectId object = objects.front().object;
  ScrubObject((*replica)->context(), object, object == cursor ? offset : 0,
              [this, object, continue_after, total_bytes](const Result<ScrubReply>& reply) {
                if (reply && reply->end < kMaxFileSize) {
                  scrub_cursor_ = object;
                  scrub_offset_ = reply->end;
                }
                continue_after(scrub_pacer_.Advance(reply ? reply->verified_bytes : 0, total_bytes,
                                                    scrub_period_, disk_.executor.GetTime()));
              });
}

void DiskMaintenance::ProbeIfSlow() {
  disk_.executor.ScheduleAfter(kProbeInterval, [this] {
    if (!disk_.map.disks[disk_.disk.value].is_slow) return ProbeIfSlow();
    const uint64_t probe_count = disk_.GetStore().GetUsage().capacity_bytes / kProbeLength;
    const uint64_t index = disk_.executor.GenerateRandom() % std::max<uint64_t>(probe_count, 1);
    scheduler_.ScheduleRead(kScrubJob, {index * kProbeLength, kProbeLength},
                            [this](const Result<Buffer>&) { ProbeIfSlow(); });
  });
}

bool DiskMaintenance::IsRestoredObject(const ObjectSummary& summary) const {
  const GroupInfo* group = disk_.map.FindGroup(summary.object.group);
  return group != nullptr && group->is_sealed && group->members.front().disk == disk_.disk &&
         summary.data_bytes != 0 && summary.generation < disk_.map.GetIdentity().restore_stamp;
}

void DiskMaintenance::ReportRestoredObjects(ObjectId first) {
  FindDeletedFilesRequest request{.file_system = disk_.map.GetIdentity()};
  size_t remaining_count = kOrphanScanObjectCount;
  for (const GroupId group : disk_.GetStore().ListGroups()) {
    if (group < first.group || remaining_count == 0) continue;
    for (const ObjectSummary& summary :
         disk_.GetStore().ListObjects(std::max(first, ObjectId{group}), remaining_count)) {
      if (IsRestoredObject(summary)) request.restored_objects.push_back(summary.object);
      first = GetSuccessor(summary.object);
      --remaining_count;
    }
  }
  if (!request.restored_objects.empty())
    leader_.Send(request, kOrphanScanInterval / 10, [](const Result<FindDeletedFilesReply>&) {});
  if (remaining_count == 0)
    disk_.executor.ScheduleAfter(kUnusedObjectScanInterval, [this, first] { ReportRestoredObjects(first); });
}

void DiskMaintenance::CollectOrphans() {
  FindDeletedFilesRequest request{.file_system = disk_.map.GetIdentity()};
  for (const ObjectSummary& summary : TakeObjects(orphan_cursor_, kOrphanScanObjectCount)) {
    if (IsRestoredObject(summary)) request.restored_objects.push_back(summary.object);
    if (request.files.empty() || request.files.back() != summary.object.file)
      request.files.push_back(summary.object.file);
  }
  if (request.files.empty()) return;
  auto delete_files = [this](Result<FindDeletedFilesReply> reply) {
    if (!reply || reply->files.empty()) return;
    disk_.storage.SubmitWrite({.job = kCleanJob}, /*is_replica=*/false,
                              DeleteFilesRecord{std::move(reply->files)}, Buffer(),
                              [](const Result<ServiceReceipt>&) {});
  };
  leader_.Send(request, kOrphanScanInterval / 10, lifetime_.Guard(delete_files));
}

}  // namespace fairfs
