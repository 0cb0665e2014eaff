#include "metadata/data_digests.h"

#include "replication/attachment.h"

namespace fairfs {

void DataDigest::AddObject(const ObjectSummary& summary) {
  digest += summary.digest;
  extent_digest += summary.extent_digest;
  data_end = std::max(data_end, summary.data_end);
}

BackupObjectRecord BuildBackupObjectRecord(const ObjectSummary& summary) {
  return {summary.damage == ObjectDamage::kNone ? summary.data_end : 0, summary.digest, summary.extent_digest,
          summary.data_bytes};
}

Result<std::vector<ObjectSummary>> ListObjectsWithData(EventLoop& loop, Transport& transport,
                                                       const ClusterMap& map, const GroupInfo& group) {
  constexpr Duration kListTimeout = 2s;
  const auto member = std::ranges::find_if(group.members, [&](const GroupMember& candidate) {
    return candidate.is_synced && std::ranges::count(group.incomplete_disks, candidate.disk) == 0;
  });
  if (member == group.members.end() || group.is_merging || IsDetached(group))
    return MakeError(ErrorCode::kUnavailable, "no member of group {} is known to be complete", group.id);
  std::vector<ObjectSummary> objects;
  for (ListObjectsRequest request{member->disk, group.epoch, {group.id}};;) {
    const Result<ListObjectsReply> page =
        RunUntilComplete<ListObjectsReply>(loop, [&](Callback<ListObjectsReply> done) {
          SendRequest(transport, map.disks[member->disk.value].address, request, kListTimeout,
                      std::move(done));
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

}  // namespace fairfs
