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
  for (const DiskInfo& disk : map.disks) {
    if (GetPartitionIndex(disk.slot) == 0) continue;
    // A drive and its replacement have the same key. The partitions of each register at the same time.
    const auto get_distance = [&](const auto& entry) {
      const DiskInfo& first = map.disks[drives[entry.second].front().value];
      const bool is_taken = std::ranges::any_of(
          drives[entry.second], [&](DiskId id) { return map.disks[id.value].slot == disk.slot; });
      return std::tuple(is_taken, (first.mode == DiskMode::kRemoved) != (disk.mode == DiskMode::kRemoved),
                        first.is_up != disk.is_up, std::abs(int64_t{first.id.value} - disk.id.value));
    };
    const auto [begin, end] = drive_indexes.equal_range(get_key(disk));
    const auto nearest = std::ranges::min_element(begin, end, {}, get_distance);
    (nearest == end ? drives.emplace_back() : drives[nearest->second]).push_back(disk.id);
  }
  std::ranges::sort(drives);
  return drives;
}

}  // namespace fairfs
