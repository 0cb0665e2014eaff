#include "replication/rebalancer.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

// Disks 0 and 1 are half full, with `group_count` equal groups, and disk 2 is empty.
std::vector<ChangeGroupRequest> PlanMovesToEmptyDisk(uint32_t group_count) {
  ClusterMap map;
  for (uint32_t index = 0; index < 3; ++index) {
    map.disks.push_back({.id = DiskId{index},
                         .failure_domain = std::to_string(index),
                         .capacity_bytes = kTiB,
                         .is_up = true});
  }
  for (uint32_t index = 0; index < group_count; ++index)
    map.groups.push_back(map.BuildGroup(GroupId{index}, DiskId{0}, DiskId{1}));
  return PlanMoves(map, std::vector<uint64_t>(group_count, kTiB / 2 / group_count), /*tolerance=*/0.05);
}

TEST(RebalancerTest, MovesLargeAndSmallGroups) {
  for (const uint32_t group_count : {2, 8, 56}) {
    const std::vector<ChangeGroupRequest> moves = PlanMovesToEmptyDisk(group_count);
    ASSERT_EQ(moves.size(), 1) << group_count;
    EXPECT_EQ(moves[0].replacement, DiskId{2});
  }
}

TEST(RebalancerTest, KeepsTheOnlyGroupOfADisk) { EXPECT_TRUE(PlanMovesToEmptyDisk(1).empty()); }

TEST(RebalancerTest, IgnoresAListOfServersOnlyWhileItIsDrained) {
  ClusterMap map;
  for (uint32_t index = 0; index < 4; ++index) {
    DiskInfo& disk = map.disks.emplace_back(DiskInfo{
        .id = DiskId{index}, .failure_domain = std::to_string(index), .capacity_bytes = kGiB, .is_up = true});
    disk.server = ServerId{index};
  }
  for (uint32_t index = 0; index < 8; ++index) {
    GroupInfo& group = map.groups.emplace_back(map.BuildGroup(GroupId{index}, DiskId{0}, DiskId{1}));
    group.is_pinned = true;
    group.allowed_servers = {ServerId{0}, ServerId{3}};
  }
  const std::vector<uint64_t> group_bytes(8, 64 * kMiB);
  const std::vector<ChangeGroupRequest> allowed_moves = PlanMoves(map, group_bytes, /*tolerance=*/0.05);
  ASSERT_EQ(allowed_moves.size(), 1);
  EXPECT_EQ(allowed_moves[0].replacement, DiskId{3});
  EXPECT_TRUE(PlanMoves(map, group_bytes, /*tolerance=*/0.05, PinnedGroups::kStay).empty());

  map.disks[3].mode = DiskMode::kRemoved;
  for (const PinnedGroups pinned_groups : {PinnedGroups::kMove, PinnedGroups::kStay}) {
    const std::vector<ChangeGroupRequest> moves =
        PlanMoves(map, group_bytes, /*tolerance=*/0.05, pinned_groups);
    ASSERT_EQ(moves.size(), 1);
    EXPECT_EQ(moves[0].replacement, DiskId{2});
  }
}

TEST(RebalancerTest, PinnedGroupWithoutAListStaysOnItsServers) {
  ClusterMap map;
  for (uint32_t index = 0; index < 3; ++index) {
    map.disks.push_back({.id = DiskId{index},
                         .server = ServerId{index},
                         .failure_domain = std::to_string(index),
                         .capacity_bytes = kGiB,
                         .is_up = true});
  }
  for (uint32_t index = 0; index < 8; ++index)
    map.groups.emplace_back(map.BuildGroup(GroupId{index}, DiskId{0}, DiskId{1})).is_pinned = true;
  const std::vector<uint64_t> group_bytes(8, 64 * kMiB);
  EXPECT_TRUE(PlanMoves(map, group_bytes, /*tolerance=*/0.05).empty());
  map.disks[2].server = ServerId{1};
  map.disks[2].failure_domain = "1";
  EXPECT_EQ(PlanMoves(map, group_bytes, /*tolerance=*/0.05).size(), 1);
}

TEST(RebalancerTest, MovesNoGroupThatOverfillsASmallDisk) {
  ClusterMap map;
  for (uint32_t index = 0; index < 3; ++index) {
    map.disks.push_back({.id = DiskId{index},
                         .failure_domain = std::to_string(index),
                         .capacity_bytes = index == 2 ? 54 * kMiB : kGiB,
                         .is_up = true});
  }
  for (uint32_t index = 0; index < 14; ++index)
    map.groups.push_back(map.BuildGroup(GroupId{index}, DiskId{0}, DiskId{1}));
  EXPECT_TRUE(PlanMoves(map, std::vector<uint64_t>(14, 55 * kMiB), /*tolerance=*/0.05).empty());
}

TEST(RebalancerTest, MovesNoGroupToADiskThatIsFullOfChunks) {
  ClusterMap map;
  for (uint32_t index = 0; index < 3; ++index) {
    map.disks.push_back({.id = DiskId{index},
                         .failure_domain = std::to_string(index),
                         .capacity_bytes = kGiB,
                         .is_up = true});
  }
  for (uint32_t index = 0; index < 8; ++index)
    map.groups.push_back(map.BuildGroup(GroupId{index}, DiskId{0}, DiskId{1}));
  const std::vector<uint64_t> group_bytes(8, 64 * kMiB);
  EXPECT_FALSE(PlanMoves(map, group_bytes, /*tolerance=*/0.05).empty());
  EXPECT_TRUE(
      PlanMoves(map, group_bytes, /*tolerance=*/0.05, PinnedGroups::kMove, {0, 0, 900 * kMiB}).empty());
}

}  // namespace
}  // namespace fairfs
