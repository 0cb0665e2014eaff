#include "metadata/group_selector.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

// Allocates the capacity of one pair of disks twice, and returns the number of groups that this creates.
size_t CountCreatedGroups(uint32_t disk_count, uint32_t sealed_group_count) {
  ClusterMap map;
  for (uint32_t index = 0; index < disk_count; ++index)
    map.disks.push_back({.id = DiskId{index}, .capacity_bytes = 64 * kGiB});
  const auto add_group = [&](bool is_sealed) {
    map.groups.push_back(
        map.BuildGroup(GroupId{static_cast<uint32_t>(map.groups.size())}, DiskId{0}, DiskId{1}));
    map.groups.back().is_sealed = is_sealed;
  };
  while (map.groups.size() < sealed_group_count) add_group(true);
  GroupSelector selector;
  for (int index = 0; index < 128; ++index) {
    selector.IndexGroups(map);
    if (!selector.SelectGroup(map.disks[0], map.disks[1], kGiB)) add_group(false);
  }
  return map.groups.size() - sealed_group_count;
}

TEST(GroupSelectorTest, PairRotatesOnlyInASmallMap) {
  EXPECT_EQ(CountCreatedGroups(/*disk_count=*/4, /*sealed_group_count=*/3), 8);
  EXPECT_EQ(CountCreatedGroups(/*disk_count=*/64, /*sealed_group_count=*/0), 1);
  EXPECT_EQ(CountCreatedGroups(/*disk_count=*/4, /*sealed_group_count=*/200), 1);
}

}  // namespace
}  // namespace fairfs
