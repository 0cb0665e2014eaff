#include "metadata/group_selector.h"

#include <gtest/gtest-spi.h>

#include "common/test_support.h"

namespace fairfs {
namespace {

class GroupSelectorTest : public testing::Test {
 protected:
  GroupSelectorTest() {
    for (uint32_t index = 0; index < 2; ++index)
      map_.disks.push_back({.id = DiskId{index}, .capacity_bytes = 64 * kGiB, .is_up = true});
  }

  // Allocates 1 GiB at a time on the one pair of disks.
  void Allocate(uint32_t count, bool is_written, bool is_pinned = false) {
    for (uint32_t index = 0; index < count; ++index) {
      selector_.IndexGroups(map_);
      const GroupId new_group{static_cast<uint32_t>(map_.groups.size())};
      const GroupId group = selector_.SelectGroup({map_.disks[0], map_.disks[1], is_pinned, kGiB, new_group},
                                                  [&](GroupId id) { return stored_bytes_[id.value]; });
      if (group == new_group) {
        map_.groups.push_back(map_.BuildGroup(group, DiskId{0}, DiskId{1}));
        map_.groups.back().is_pinned = is_pinned;
        stored_bytes_.push_back(0);
      }
      ASSERT_EQ(map_.groups[group.value].is_pinned, is_pinned);
      if (is_written) stored_bytes_[group.value] += kGiB;
    }
  }

  ClusterMap map_;
  GroupSelector selector_;
  std::vector<uint64_t> stored_bytes_;
};

TEST_F(GroupSelectorTest, AllocationsThatFillADiskMakeSixteenGroups) {
  Allocate(64, /*is_written=*/false);
  EXPECT_EQ(map_.groups.size(), 16);
}

TEST_F(GroupSelectorTest, OnlyFlashDrivesGetAGroupForEachPrimary) {
  Allocate(1, /*is_written=*/false);
  selector_.IndexGroups(map_);
  const auto select_group = [&](uint32_t primary) {
    return selector_.SelectGroup({map_.disks[primary], map_.disks[1 - primary], false, kMiB, GroupId{1}},
                                 [](GroupId) { return 0; });
  };
  EXPECT_EQ(select_group(1), GroupId{0});
  for (DiskInfo& disk : map_.disks) disk.is_flash = true;
  EXPECT_EQ(select_group(0), GroupId{0});
  EXPECT_EQ(select_group(1), GroupId{1});
}

TEST_F(GroupSelectorTest, UnwrittenAllocationsMakeABoundedNumberOfGroups) {
  Allocate(1000, /*is_written=*/false);
  EXPECT_EQ(map_.groups.size(), 48);
}

TEST_F(GroupSelectorTest, GroupsAreReusedAfterTheirFilesAreDeleted) {
  for (int round = 1; round <= 10; ++round) {
    Allocate(64, /*is_written=*/true);
    EXPECT_EQ(std::ranges::max(stored_bytes_), 4 * kGiB);
    std::ranges::fill(stored_bytes_, 0);
    selector_.AgeAllocations(TimePoint() + round * 24h);
  }
  EXPECT_EQ(map_.groups.size(), 16);
}

TEST_F(GroupSelectorTest, EmptyGroupsAreReusedWhileANewerOneIsFull) {
  const auto rotate_files = [&] {
    for (int round = 0; round < 20; ++round) {
      std::ranges::fill(stored_bytes_, 0);
      Allocate(32, /*is_written=*/true);
    }
  };
  rotate_files();
  // A burst adds a group whose past allocations are far below those of the others.
  while (map_.groups.size() < 49) Allocate(1, /*is_written=*/true);
  rotate_files();
  EXPECT_EQ(map_.groups.size(), 49);
}

TEST_F(GroupSelectorTest, PinnedSegmentsHaveTheirOwnGroups) {
  for (const bool is_pinned : {false, true, false, true}) Allocate(1, /*is_written=*/true, is_pinned);
  EXPECT_EQ(map_.groups.size(), 2);
}

TEST_F(GroupSelectorTest, LargeMapStoresNeitherUnregisteredServersNorDrainedLists) {
  map_.disks[1].server = ServerId{1};
  map_.disks[1].failure_domain = "other";
  map_.disks[1].mode = DiskMode::kDraining;
  const LayoutPolicy policy{.servers = {ServerId{2}, ServerId{1}, ServerId{0}, ServerId{1}}};
  const auto list_servers_beside = [&](uint64_t pinned_bytes) {
    map_.groups = {map_.BuildGroup(GroupId{0}, DiskId{0}, DiskId{1})};
    map_.groups[0].is_pinned = true;
    map_.groups[0].allowed_servers.resize(pinned_bytes / sizeof(ServerId));
    selector_.IndexGroups(map_);
    return selector_.ListStoredServers(map_, policy);
  };
  EXPECT_EQ(list_servers_beside(0), (std::vector{ServerId{0}, ServerId{1}, ServerId{2}}));
  EXPECT_EQ(list_servers_beside(kMiB), (std::vector{ServerId{0}, ServerId{1}}));
  EXPECT_TRUE(list_servers_beside(4 * kMiB).empty());
}

TEST_F(GroupSelectorTest, PinnedGroupsShareListsAndThenStopBeforeTheMapOverflows) {
  map_.disks[1].server = ServerId{1};
  std::vector<ServerId> servers;
  servers.reserve(1000);
  for (uint32_t index = 0; index < 1000; ++index) servers.push_back(ServerId{index});
  const auto add_groups = [&](size_t count) {
    for (size_t index = 0; index < count; ++index) {
      GroupInfo& group = map_.groups.emplace_back(
          map_.BuildGroup(GroupId{static_cast<uint32_t>(map_.groups.size())}, DiskId{0}, DiskId{1}));
      group.is_pinned = true;
      group.allowed_servers = servers;
    }
    selector_.IndexGroups(map_);
  };
  add_groups(1000);
  EXPECT_EQ(selector_.ChooseAllowedServers(servers, map_.disks[1], map_.disks[0]), servers);
  add_groups(100);
  EXPECT_EQ(selector_.ChooseAllowedServers(servers, map_.disks[1], map_.disks[0]),
            (std::vector{ServerId{0}, ServerId{1}}));
  EXPECT_TRUE(selector_.ChooseAllowedServers({}, map_.disks[1], map_.disks[0]).empty());
  EXPECT_TRUE(selector_.MayCreatePinnedGroup());
  add_groups(1000);
  EXPECT_FALSE(selector_.MayCreatePinnedGroup());
}

TEST_F(GroupSelectorTest, ExistingGroupsServeAListThatIncludesTheirServers) {
  map_.disks[1].server = ServerId{1};
  const std::vector servers{ServerId{0}, ServerId{1}, ServerId{2}};
  for (const std::vector<ServerId>& allowed_servers : std::vector<std::vector<ServerId>>{
           {}, {ServerId{0}, ServerId{1}, ServerId{3}}, {ServerId{0}, ServerId{1}}, servers}) {
    const GroupId id{static_cast<uint32_t>(map_.groups.size())};
    map_.groups.emplace_back(map_.BuildGroup(id, DiskId{0}, DiskId{1})).allowed_servers = allowed_servers;
  }
  selector_.IndexGroups(map_);
  const auto select_groups = [&](size_t max_count, bool is_full) {
    std::vector<uint32_t> ids;
    for (const StripeTarget& target :
         selector_.SelectExistingGroups(map_, servers, max_count, kGiB, [&](DiskId) { return is_full; }))
      ids.push_back(target.group.value);
    return ids;
  };
  EXPECT_EQ(select_groups(1, /*is_full=*/false), std::vector<uint32_t>{2});
  EXPECT_EQ(select_groups(4, /*is_full=*/false), (std::vector<uint32_t>{3, 2}));
  EXPECT_TRUE(select_groups(4, /*is_full=*/true).empty());
  map_.disks[1].mode = DiskMode::kDraining;
  EXPECT_TRUE(select_groups(4, /*is_full=*/false).empty());
}

// HANG42, expected to fail.
TEST_F(GroupSelectorTest, KnownIssueEmptyPinnedGroupsBlockNewOnes) {
  for (uint32_t index = 0; index < 2100; ++index) {
    GroupInfo& group = map_.groups.emplace_back(map_.BuildGroup(GroupId{index}, DiskId{0}, DiskId{1}));
    group.is_pinned = true;
    group.allowed_servers.resize(1000);
  }
  selector_.IndexGroups(map_);
  selector_.AgeAllocations(TimePoint() + 24h);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(selector_.MayCreatePinnedGroup()), "MayCreatePinnedGroup");
}

}  // namespace
}  // namespace fairfs
