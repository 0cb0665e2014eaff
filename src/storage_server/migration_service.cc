#include "storage_server/migration_service.h"

#include "protocol/backlog_messages.h"

namespace fairfs {
namespace {

// Most objects of an old disk are empty.
constexpr size_t kMaxScannedObjectCount = 4096;

bool IsPrimary(const DiskContext& disk, GroupId id) {
  const GroupInfo* group = disk.map.FindGroup(id);
  return group != nullptr && group->members.front().disk == disk.disk;
}

bool MayBeSmallFile(const Store& store, const ObjectSummary& summary) {
  return summary.data_end < kFirstSegmentSize && !store.FindEviction(summary.object, /*offset=*/0);
}

void ScanObjects(const DiskContext& disk, const InspectDiskRequest& request, InspectDiskReply& reply) {
  const ObjectId first = request.first_object.value_or(ObjectId());
  size_t remaining_count = kMaxScannedObjectCount;
  for (const GroupId group : disk.GetStore().ListGroups()) {
    if (group < first.group || !IsPrimary(disk, group)) continue;
    for (const ObjectSummary& summary :
         disk.GetStore().ListObjects(std::max(first, ObjectId{group}), remaining_count)) {
      if (summary.data_bytes != 0 && !(request.omits_small_files && MayBeSmallFile(disk.GetStore(), summary)))
        reply.scanned_objects.push_back(summary);
      if (--remaining_count != 0 && reply.scanned_objects.size() < kMaxInspectedObjectCount) continue;
      reply.next_object = GetSuccessor(summary.object);
      return;
    }
  }
}

InspectDiskReply InspectDisk(const DiskContext& disk, InspectDiskRequest request, TimePoint now) {
  const Store& store = disk.GetStore();
  const StoreUsage usage = store.GetUsage();
  InspectDiskReply reply{1 - static_cast<double>(usage.free_bytes) /
                                 static_cast<double>(std::max<uint64_t>(usage.capacity_bytes, 1))};
  for (const GrowingObject& growing : disk.growth.ListObjects(store, now))
    request.objects.push_back(growing.object);
  for (const ObjectId& object : request.objects) {
    const std::optional<ObjectSummary> summary = store.FindObject(object);
    if (summary && summary->data_bytes != 0 && IsPrimary(disk, object.group))
      reply.objects.push_back(*summary);
  }
  if (request.first_object) ScanObjects(disk, request, reply);
  return reply;
}

}  // namespace

void RegisterMigrationHandlers(Executor& executor, Dispatcher& dispatcher,
                               const CapabilityKey& capability_key, ChunkService::DiskFinder find_disk,
                               SegmentMigrator migrate_segment, LiveBytesReader read_live_bytes) {
  dispatcher.Register<InspectDiskRequest>(
      [&executor, find_disk = std::move(find_disk)](const Peer&, InspectDiskRequest request, auto done) {
        const Result<ServedDisk*> disk = find_disk(request.disk);
        if (!disk) return done(ForwardError(disk));
        if (request.objects.size() > kMaxInspectedObjectCount) {
          return done(MakeError(ErrorCode::kLimitExceeded, "object count {} exceeds {}",
                                request.objects.size(), kMaxInspectedObjectCount));
        }
        done(InspectDisk((*disk)->replicas()->context(), std::move(request), executor.GetTime()));
      });
  if (read_live_bytes) {
    dispatcher.RegisterWithPayload<ReadLiveBytesRequest>(
        [&executor, &capability_key, read_live_bytes = std::move(read_live_bytes)](
            const Peer& peer, const ReadLiveBytesRequest& request, const Buffer&, auto done) {
          const Result<void> allowed = capability_key.CheckAccess(
              peer, request.capability, {request.capability.file, FileAccess::kRead}, executor.GetWallTime());
          allowed ? read_live_bytes(request, std::move(done)) : done(ForwardError(allowed));
        });
  }
  if (!migrate_segment) return;
  dispatcher.Register<MigrateSegmentRequest>(
      [&executor, &capability_key, migrate_segment = std::move(migrate_segment)](
          const Peer& peer, const MigrateSegmentRequest& request, Callback<MigrateSegmentReply> done) {
        const Result<void> allowed = capability_key.CheckAccess(
            peer, request.capability, {request.segment.file, FileAccess::kRead}, executor.GetWallTime());
        allowed ? migrate_segment(request, std::move(done)) : done(ForwardError(allowed));
      });
}

}  // namespace fairfs
