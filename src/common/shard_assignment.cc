#include "common/shard_assignment.h"

#include <algorithm>
#include <filesystem>

#include "common/pool_names.h"

namespace fairfs {

bool IsConfiguredAsFlash(const DiskConfig& disk) {
  if (disk.pool == kFlashPoolName) return true;
  // As in /dev/nvme0n1, /dev/disk/by-id/nvme-MODEL and /dev/disk/by-path/pci-ADDRESS-nvme-1.
  return disk.path.starts_with("/dev/") &&
         std::filesystem::path(disk.path).filename().string().find("nvme") != std::string::npos;
}

uint32_t ComputeDefaultShardCount(std::span<const DiskConfig> disks) {
  const auto flash_count = static_cast<uint32_t>(std::ranges::count_if(disks, IsConfiguredAsFlash));
  return flash_count + GetDefaultShardCount(disks.size() - flash_count);
}

std::vector<std::vector<uint32_t>> AssignDisksToShards(const StorageServerConfig& server) {
  const uint32_t shard_count = server.shard_count;
  const auto flash_count = static_cast<uint32_t>(std::ranges::count_if(server.disks, IsConfiguredAsFlash));
  // Each kind keeps its part of the default count. Rounding down leaves the other disks a shard.
  const uint32_t flash_shard_count =
      shard_count == 1
          ? 0
          : std::min(flash_count,
                     std::max(1U, shard_count * flash_count / ComputeDefaultShardCount(server.disks)));
  const uint32_t first_flash_shard = shard_count - flash_shard_count;
  std::vector<std::vector<uint32_t>> slots(shard_count);
  uint32_t flash_index = 0;
  for (uint32_t slot = 0; slot < server.disks.size(); ++slot) {
    const bool is_separate = flash_shard_count != 0 && IsConfiguredAsFlash(server.disks[slot]);
    slots[is_separate ? first_flash_shard + flash_index++ % flash_shard_count
                      : (slot - flash_index) % first_flash_shard]
        .push_back(slot);
  }
  return slots;
}

}  // namespace fairfs
