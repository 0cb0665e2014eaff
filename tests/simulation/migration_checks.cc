#include "simulation/migration_checks.h"

namespace fairfs {
namespace {

// Includes two collection scans.
constexpr Duration kTimeout = 150s;

Result<std::vector<BaseRecord>> ListWholeBases(SimulatedCluster& cluster) {
  const Result<ClusterStatus> status = cluster.GetStatus();
  FAIRFS_RETURN_IF_ERROR(status);
  if (const uint64_t count = status->migration.attempt_count + status->pending_deletion_count; count != 0)
    return MakeError(ErrorCode::kUnavailable, "{} attempts and deletions remain", count);
  auto chunks = ListStoredChunks(cluster);
  FAIRFS_RETURN_IF_ERROR(chunks);
  std::vector<ChunkDescription> whole;
  while (!chunks->empty()) {
    const ChunkDescription first = chunks->begin()->second;
    const DiskId first_disk = chunks->begin()->first.second;
    for (const ChunkSize& chunk : BaseMap(first.base).ListChunks()) {
      const DiskId disk = FindChunkMember(*status->map.FindCodeTable(chunk.id.set.table), chunk.id)->disk;
      if (chunks->erase({chunk.id, disk}) != 0) continue;
      return MakeError(ErrorCode::kCorrupt, "disk {} has {}, but disk {} lacks {} or has had it once before",
                       first_disk, FormatChunkId(first.id), disk, FormatChunkId(chunk.id));
    }
    for (const ChunkDescription& other : whole) {
      if (other.file == first.file && AreOverlapping(other.base.range, first.base.range))
        return MakeError(ErrorCode::kCorrupt, "bases {} and {} overlap", other.base.id, first.base.id);
    }
    whole.push_back(first);
  }
  std::vector<BaseRecord> bases;
  bases.reserve(whole.size());
  for (ChunkDescription& description : whole) bases.push_back(std::move(description.base));
  std::ranges::sort(bases, {}, [](const BaseRecord& base) { return base.range.begin; });
  return bases;
}

}  // namespace

Result<std::map<std::pair<ChunkId, DiskId>, ChunkDescription>> ListStoredChunks(SimulatedCluster& cluster) {
  const Result<ClusterStatus> status = cluster.GetStatus();
  FAIRFS_RETURN_IF_ERROR(status);
  std::map<std::pair<ChunkId, DiskId>, ChunkDescription> chunks;
  for (const DiskInfo& disk : status->map.disks) {
    if (!disk.is_up || disk.mode == DiskMode::kRemoved) continue;
    // One page holds more chunks than any simulation creates.
    const Result<ListChunksReply> page = cluster.CallServer(disk.address, ListChunksRequest{disk.id});
    FAIRFS_RETURN_IF_ERROR(page);
    for (const ChunkSummary& chunk : page->chunks) {
      Result<ChunkDescription> description =
          cluster.CallServer(disk.address, InspectChunkRequest{disk.id, chunk.id});
      FAIRFS_RETURN_IF_ERROR(description);
      chunks.emplace(std::pair(chunk.id, disk.id), std::move(*description));
    }
  }
  return chunks;
}

Result<uint64_t> CountObjectBytes(SimulatedCluster& cluster) {
  const Result<ClusterStatus> status = cluster.GetStatus();
  FAIRFS_RETURN_IF_ERROR(status);
  uint64_t byte_count = 0;
  for (const GroupInfo& group : status->map.groups) {
    const auto objects = cluster.ListObjects(status->map, group, group.members.front().disk);
    FAIRFS_RETURN_IF_ERROR(objects);
    for (const ObjectSummary& object : *objects) byte_count += object.data_bytes;
  }
  return byte_count;
}

Result<std::vector<BaseRecord>> WaitForWholeBases(SimulatedCluster& cluster) {
  const TimePoint deadline = cluster.scheduler().GetTime() + kTimeout;
  for (Duration delay = 50ms;; delay = std::min<Duration>(2 * delay, 5s)) {
    Result<std::vector<BaseRecord>> bases = ListWholeBases(cluster);
    if (bases || cluster.scheduler().GetTime() > deadline) return bases;
    cluster.scheduler().RunFor(delay);
  }
}

}  // namespace fairfs
