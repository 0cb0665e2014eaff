#include "replication/lease_table.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

constexpr TimePoint kStart;
const GroupInfo kGroup{.id = GroupId{3}, .epoch = Epoch{2}, .members = {{DiskId{0}}, {DiskId{1}}}};

TEST(LeaseTableTest, LeaseExpiresRelativeToSendTime) {
  LeaseTable leases(kStart);
  EXPECT_FALSE(leases.HasAllLeases(kGroup, DiskId{0}, kStart));
  leases.RecordLease({kGroup.id, kGroup.epoch}, DiskId{1}, kStart, kStart);
  EXPECT_TRUE(leases.HasAllLeases(kGroup, DiskId{0}, kStart + kReplicaLeaseDuration - 1ns));
  EXPECT_FALSE(leases.HasAllLeases(kGroup, DiskId{0}, kStart + kReplicaLeaseDuration));
}

TEST(LeaseTableTest, LeaseOfEarlierEpochDoesNotCount) {
  LeaseTable leases(kStart);
  leases.RecordLease({kGroup.id, Epoch{1}}, DiskId{1}, kStart, kStart);
  EXPECT_FALSE(leases.HasAllLeases(kGroup, DiskId{0}, kStart));
}

TEST(LeaseTableTest, GrantToFormerMemberOutlastsItsLease) {
  LeaseTable leases(kStart);
  leases.RecordGrant(kGroup.id, DiskId{1}, kStart);
  leases.RecordGrant(kGroup.id, DiskId{7}, kStart);
  const auto grants = leases.ListGrantsToFormerMembers(kGroup, kStart + kReplicaLeaseDuration);
  ASSERT_EQ(grants.size(), 1);
  EXPECT_EQ(grants.front().holder, DiskId{7});
  EXPECT_TRUE(leases.ListGrantsToFormerMembers(kGroup, kStart + kReplicaGrantDuration).empty());
}

}  // namespace
}  // namespace fairfs
