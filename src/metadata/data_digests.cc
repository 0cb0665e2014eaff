#include "metadata/data_digests.h"

#include "replication/attachment.h"
#include "replication/eviction_checks.h"

namespace fairfs {
namespace {

constexpr Duration kListTimeout = 2s;

Result<DiskId> FindCompleteMember(const GroupInfo& group) {
  const auto member = std::ranges::find_if(group.members, [&](const GroupMember& candidate) {
    return candidate.is_synced && std::ranges::count(group.incomplete_disks, candidate.disk) == 0;
  });
  if (member == group.members.end() || group.is_merging || IsDetached(group) || group.NeedsTruncationReplay())
    return MakeError(ErrorCode::kUnavailable, "no member of group {} is known to be complete", group.id);
  return member->disk;
}

uint64_t CountExtentDataBytes(const std::vector<Extent>& extents) {
  uint64_t byte_count = 0;
  for (const Extent& extent : extents) byte_count += extent.is_hole ? 0 : extent.length;
  return byte_count;
}

}  // namespace

void DataDigest::AddObject(const ObjectSummary& summary) {
  digest += summary.digest;
  extent_digest += summary.extent_digest;
  data_end = std::max(data_end, summary.data_end);
}

void BackupObjectRecorder::AddSnapshotEntry(std::string_view key, std::string_view value) {
  AttemptRecord attempt;
  if (GetTable(key) != Table::kAttempt || !ConsumeKnownFields(value, attempt) ||
      attempt.state == AttemptState::kDeleting)
    return;
  for (const ObjectSnapshot& object : attempt.objects) {
    MergeEviction(pending_evictions_[{object.group, attempt.file, attempt.segment}],
                  BuildEviction(attempt, object));
  }
}

Result<BackupObjectRecord> BackupObjectRecorder::BuildRecord(const ObjectSummary& summary,
                                                             ExtentLister list_extents) const {
  BackupObjectRecord record{summary.damage == ObjectDamage::kNone ? summary.data_end : 0, summary.digest,
                            summary.extent_digest, summary.data_bytes};
  if (const GroupInfo* group = earlier_map_.FindGroup(summary.object.group)) record.epoch = group->epoch;
  const auto evictions = pending_evictions_.find(summary.object);
  if (evictions == pending_evictions_.end()) return record;
  if (summary.damage != ObjectDamage::kNone) {
    record.evictable_bytes = record.data_bytes;  // Its listing includes the lost pieces.
    return record;
  }
  // An eviction may have followed the summary, so both counts come from one listing.
  record.data_bytes = 0;
  for (uint64_t offset = 0; offset < kMaxFileSize;) {
    const Result<ListExtentsReply> page = list_extents(offset);
    if (!page) return ForwardError(page);
    const uint64_t data_bytes = CountExtentDataBytes(page->extents);
    record.data_bytes += data_bytes;
    record.evictable_bytes +=
        data_bytes - CountExtentDataBytes(RemoveEvictedExtents(page->extents, evictions->second));
    offset = page->end;
  }
  return record;
}

Result<std::vector<ObjectSummary>> ListObjectsWithData(EventLoop& loop, Transport& transport,
                                                       const ClusterMap& map, const GroupInfo& group) {
  const Result<DiskId> disk = FindCompleteMember(group);
  if (!disk) return ForwardError(disk);
  std::vector<ObjectSummary> objects;
  for (ListObjectsRequest request{*disk, group.epoch, {group.id}};;) {
    const Result<ListObjectsReply> page =
        RunUntilComplete<ListObjectsReply>(loop, [&](Callback<ListObjectsReply> done) {
          SendRequest(transport, map.disks[disk->value].address, request, kListTimeout, std::move(done));
        });
    if (!page)
      return MakeError(page.error().code, "cannot list group {}: {}", group.id, page.error().message);
    if (page->objects.empty()) break;
    for (const ObjectSummary& summary : page->objects) {
      if (summary.data_end != 0 || summary.damage != ObjectDamage::kNone) objects.push_back(summary);
    }
    request.first = GetSuccessor(page->objects.back().object);
  }
  return objects;
}

Result<ListExtentsReply> ListObjectExtents(EventLoop& loop, Transport& transport, const ClusterMap& map,
                                           const ObjectId& object, uint64_t offset) {
  const GroupInfo& group = map.groups.at(object.group.value);
  const Result<DiskId> disk = FindCompleteMember(group);
  if (!disk) return ForwardError(disk);
  const ListExtentsRequest request{{*disk, group.id, group.epoch}, object, offset};
  return RunUntilComplete<ListExtentsReply>(loop, [&](Callback<ListExtentsReply> done) {
    SendRequest(transport, map.disks[disk->value].address, request, kListTimeout, std::move(done));
  });
}

}  // namespace fairfs
