#include "client/replica_selector.h"

#include <gtest/gtest.h>

#include <set>

namespace fairfs {
namespace {

constexpr TimePoint kNow(1h);
constexpr ObjectId kObject{GroupId{0}, FileId{9}, 1};

GroupInfo BuildGroup(bool is_secondary_synced = true) {
  return {.members = {{.disk = DiskId{3}, .is_synced = true},
                      {.disk = DiskId{5}, .is_synced = is_secondary_synced}}};
}

TEST(ReplicaSelectorTest, SmallReadsUseBothReplicasButKeepTheirAffinity) {
  ReplicaSelector selector;
  std::set<DiskId> disks;
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB) {
    const DiskId disk = selector.SelectReplica(BuildGroup(), {kObject, offset}, {}, kNow);
    EXPECT_EQ(selector.SelectReplica(BuildGroup(), {kObject, offset + 4096}, {}, kNow), disk);
    EXPECT_EQ(selector.SelectReplica(BuildGroup(false), {kObject, offset}, {}, kNow), DiskId{3});
    disks.insert(disk);
  }
  EXPECT_EQ(disks.size(), 2);
}

TEST(ReplicaSelectorTest, SmallReadAvoidsABusyReplicaForAWhile) {
  ReplicaSelector selector;
  const DiskId preferred = selector.SelectReplica(BuildGroup(), {}, {}, kNow);
  selector.RecordReadReceipt(preferred, {.queue_time = 100ms}, kNow);
  EXPECT_NE(selector.SelectReplica(BuildGroup(), {}, {}, kNow), preferred);
  EXPECT_EQ(selector.SelectReplica(BuildGroup(), {}, {}, kNow + 1s), preferred);
}

TEST(ReplicaSelectorTest, StreamingReadFollowsTheLastRedirectDespiteLoad) {
  constexpr ReadLocation kLocation{.object = kObject, .is_streaming = true};
  ReplicaSelector selector;
  selector.RecordReadReceipt(DiskId{5}, {.queue_time = 1s}, kNow);
  EXPECT_EQ(selector.SelectReplica(BuildGroup(), kLocation, {}, kNow), DiskId{3});
  selector.RecordRedirect(kObject, DiskId{3});
  EXPECT_EQ(selector.SelectReplica(BuildGroup(), kLocation, {}, kNow), DiskId{5});
  EXPECT_EQ(selector.SelectReplica(BuildGroup(), kLocation, DiskId{5}, kNow), DiskId{3});
}

TEST(ReplicaSelectorTest, ReadIsNotRedirectedToADiskThatHasJustFailed) {
  ReplicaSelector selector;
  EXPECT_TRUE(selector.CanRedirect(BuildGroup(), kNow));
  selector.RecordFailure(DiskId{5}, kNow);
  EXPECT_FALSE(selector.CanRedirect(BuildGroup(), kNow));
}

}  // namespace
}  // namespace fairfs
