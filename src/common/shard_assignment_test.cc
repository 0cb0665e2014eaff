#include "common/shard_assignment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace fairfs {
namespace {

using Slots = std::vector<std::vector<uint32_t>>;

TEST(ShardAssignmentTest, EachFlashPartitionGetsItsOwnShardByDefault) {
  StorageServerConfig server{.disks = std::vector<DiskConfig>(10, {.path = "/dev/sda"})};
  server.disks[0].path = "/dev/disk/by-id/nvme-MODEL_1";
  server.disks[1].path = "/mnt/nvme/disk";
  server.disks[9] = {.size = kGiB, .pool = "flash"};
  server.shard_count = ComputeDefaultShardCount(server.disks);
  EXPECT_EQ(AssignDisksToShards(server), (Slots{{1, 3, 5, 7}, {2, 4, 6, 8}, {0}, {MakeSlot(0, 1)}, {9}}));
}

TEST(ShardAssignmentTest, EveryShardCountGivesEachShardASlotAndEachSlotOneShard) {
  for (uint32_t disk_count = 1; disk_count <= 30; ++disk_count) {
    for (uint32_t flash_count = 0; flash_count <= disk_count; ++flash_count) {
      StorageServerConfig server{.disks = std::vector<DiskConfig>(flash_count, {.pool = "flash"})};
      server.disks.resize(disk_count);
      std::vector<uint32_t> expected(disk_count);
      std::iota(expected.begin(), expected.end(), 0);
      for (uint32_t index = 0; index < flash_count; ++index) expected.push_back(MakeSlot(index, 1));
      for (; server.shard_count <= expected.size(); ++server.shard_count) {
        std::vector<uint32_t> assigned;
        for (const std::vector<uint32_t>& slots : AssignDisksToShards(server)) {
          ASSERT_FALSE(slots.empty());
          ASSERT_TRUE(server.shard_count == 1 || (GetDiskIndex(slots.front()) < flash_count) ==
                                                     (GetDiskIndex(slots.back()) < flash_count));
          assigned.insert(assigned.end(), slots.begin(), slots.end());
        }
        std::ranges::sort(assigned);
        ASSERT_EQ(assigned, expected);
      }
    }
  }
}

}  // namespace
}  // namespace fairfs
