#include "admin/drives.h"

#include <algorithm>
#include <map>

#include "common/shard_assignment.h"

namespace fairfs {

std::vector<std::vector<DiskId>> ListDrives(const ClusterMap& map) {
  using Key = std::tuple<ServerId, uint32_t, uint64_t>;
  const auto get_key = [](const DiskInfo& disk) {
    return Key(disk.server, GetDiskIndex(disk.slot), disk.capacity_bytes);
  };
  std::vector<std::vector<DiskId>> drives;
  std::multimap<Key, size_t> drive_indexes;
  for (const DiskInfo& disk : map.disks) {
    if (GetPartitionIndex(disk.slot) != 0) continue;
    drive_indexes.emplace(get_key(disk), drives.size());
    drives.push_back({disk.id});
  }
  const auto get_first = [&](const auto& entry) -> const DiskInfo& {
    return map.disks[drives[entry.second].front().value];
  };
  const auto is_taken = [&](const auto& entry, uint32_t slot) {
    return std::ranges::any_of(drives[entry.second],
                               [&](DiskId id) { return map.disks[id.value].slot == slot; });
  };
  // A drive and its replacement have the same key, but only the partitions of one drive share an incarnation.
  std::vector<DiskId> unmatched_disks;
  for (const DiskInfo& disk : map.disks) {
    if (GetPartitionIndex(disk.slot) == 0) continue;
    const auto [begin, end] = drive_indexes.equal_range(get_key(disk));
    const auto match = std::find_if(begin, end, [&](const auto& entry) {
      return get_first(entry).incarnation == disk.incarnation && !is_taken(entry, disk.slot);
    });
    (match == end ? unmatched_disks : drives[match->second]).push_back(disk.id);
  }
  // These have missed an opening of their drive, or have been down since an earlier release. The partitions
  // of a drive first register at the same time.
  for (const DiskId id : unmatched_disks) {
    const DiskInfo& disk = map.disks[id.value];
    const auto get_distance = [&](const auto& entry) {
      const DiskInfo& first = get_first(entry);
      return std::tuple(is_taken(entry, disk.slot), first.is_up != disk.is_up,
                        (first.mode == DiskMode::kRemoved) != (disk.mode == DiskMode::kRemoved),
                        std::abs(int64_t{first.id.value} - disk.id.value));
    };
    const auto [begin, end] = drive_indexes.equal_range(get_key(disk));
    const auto nearest = std::ranges::min_element(begin, end, {}, get_distance);
    (nearest == end || is_taken(*nearest, disk.slot) ? drives.emplace_back() : drives[nearest->second])
        .push_back(id);
  }
  std::ranges::sort(drives);
  return drives;
}

}  // namespace fairfs
