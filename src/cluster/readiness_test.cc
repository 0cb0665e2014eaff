#include "cluster/readiness.h"

#include <gtest/gtest.h>

#include "replication/group_recovery.h"

namespace fairfs {
namespace {

// Three servers with one disk each, and group 0 on disks 0 and 1.
class GroupReadinessTest : public testing::Test {
 protected:
  GroupReadinessTest() {
    for (uint32_t index = 0; index < 3; ++index)
      map_.disks.push_back({.id = DiskId{index}, .server = ServerId{index}, .incarnation = 1, .is_up = true});
    map_.groups.push_back(map_.BuildGroup(GroupId{0}, DiskId{0}, DiskId{1}));
  }

  void RestartBothMembers() { map_.disks[0].incarnation = map_.disks[1].incarnation = 2; }
  bool IsReady(uint32_t server) const {
    return CheckGroupsMerged(map_, std::vector{ServerId{server}}).has_value();
  }

  ClusterMap map_;
};

TEST_F(GroupReadinessTest, MembersAreNotReadyBeforeOrDuringTheMerge) {
  EXPECT_TRUE(IsReady(0));
  RestartBothMembers();
  EXPECT_FALSE(IsReady(0));
  map_.groups[0] = ForceMerge(map_.groups[0], {{DiskId{0}, 2}, {DiskId{1}, 2}});
  EXPECT_FALSE(IsReady(0));
  EXPECT_FALSE(IsReady(1));
  EXPECT_TRUE(IsReady(2));
  FinishMerge(map_.groups[0]);
  EXPECT_TRUE(IsReady(0));
}

TEST_F(GroupReadinessTest, GroupThatWaitsForAnOfflineDiskIsIgnored) {
  RestartBothMembers();
  map_.disks[1].is_up = false;
  EXPECT_TRUE(IsReady(0));
}

TEST_F(GroupReadinessTest, GroupWithOnlyOldImagesIsIgnored) {
  RestartBothMembers();
  map_.groups[0].incomplete_disks = {DiskId{0}, DiskId{1}};
  EXPECT_TRUE(IsReady(0));
}

}  // namespace
}  // namespace fairfs
