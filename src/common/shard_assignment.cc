#include "common/shard_assignment.h"

#include <algorithm>
#include <filesystem>

#include "common/pool_names.h"

namespace fairfs {
namespace {

// One thread stores about 1 GiB/s (journal/flash-partitions.md).
constexpr uint32_t kFlashPartitionCount = 2;
constexpr uint64_t kMinDefaultPartitionSize = kGiB;  // Each store has its own reserves.

uint32_t CountFlashPartitions(std::span<const DiskConfig> disks) {
  uint32_t count = 0;
  for (const DiskConfig& disk : disks) count += IsConfiguredAsFlash(disk) ? GetPartitionCount(disk) : 0;
  return count;
}

}  // namespace

bool IsConfiguredAsFlash(const DiskConfig& disk) {
  if (disk.pool == kFlashPoolName) return true;
  // As in /dev/nvme0n1, /dev/disk/by-id/nvme-MODEL and /dev/disk/by-path/pci-ADDRESS-nvme-1.
  return disk.path.starts_with("/dev/") &&
         std::filesystem::path(disk.path).filename().string().find("nvme") != std::string::npos;
}

uint32_t GetPartitionCount(const DiskConfig& disk) {
  if (disk.partition_count != 0) return disk.partition_count;
  const bool is_small = disk.size != 0 && disk.size < kFlashPartitionCount * kMinDefaultPartitionSize;
  return IsConfiguredAsFlash(disk) && !is_small ? kFlashPartitionCount : 1;
}

std::vector<uint32_t> ListSlots(std::span<const DiskConfig> disks) {
  std::vector<uint32_t> slots;
  for (uint32_t disk_index = 0; disk_index < disks.size(); ++disk_index) {
    for (uint32_t index = 0; index < GetPartitionCount(disks[disk_index]); ++index)
      slots.push_back(MakeSlot(disk_index, index));
  }
  return slots;
}

uint32_t ComputeDefaultShardCount(std::span<const DiskConfig> disks) {
  const uint32_t flash_count = CountFlashPartitions(disks);
  return flash_count + GetDefaultShardCount(ListSlots(disks).size() - flash_count);
}

std::vector<std::vector<uint32_t>> AssignDisksToShards(const StorageServerConfig& server) {
  const uint32_t shard_count = server.shard_count;
  const uint32_t flash_count = CountFlashPartitions(server.disks);
  // Each kind keeps its part of the default count. Rounding down leaves the other disks a shard.
  const uint32_t flash_shard_count =
      shard_count == 1
          ? 0
          : std::min(flash_count,
                     std::max(1U, shard_count * flash_count / ComputeDefaultShardCount(server.disks)));
  const uint32_t first_flash_shard = shard_count - flash_shard_count;
  std::vector<std::vector<uint32_t>> slots(shard_count);
  uint32_t flash_index = 0;
  uint32_t other_index = 0;
  for (const uint32_t slot : ListSlots(server.disks)) {
    const bool is_separate = flash_shard_count != 0 && IsConfiguredAsFlash(server.disks[GetDiskIndex(slot)]);
    slots[is_separate ? first_flash_shard + flash_index++ % flash_shard_count
                      : other_index++ % first_flash_shard]
        .push_back(slot);
  }
  return slots;
}

}  // namespace fairfs
