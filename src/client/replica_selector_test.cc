#include "client/replica_selector.h"

#include <gtest/gtest.h>

#include <set>

namespace fairfs {
namespace {

constexpr TimePoint kNow(1h);

GroupInfo BuildGroup(bool is_secondary_synced = true) {
  return {.members = {{.disk = DiskId{3}, .is_synced = true},
                      {.disk = DiskId{5}, .is_synced = is_secondary_synced}}};
}

TEST(ReplicaSelectorTest, SmallReadsUseBothReplicasButKeepTheirAffinity) {
  ReplicaSelector selector;
  std::set<DiskId> disks;
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB) {
    const DiskId disk = selector.SelectReplica(BuildGroup(), {FileId{9}, offset}, {}, kNow);
    EXPECT_EQ(selector.SelectReplica(BuildGroup(), {FileId{9}, offset + 4096}, {}, kNow), disk);
    EXPECT_EQ(selector.SelectReplica(BuildGroup(false), {FileId{9}, offset}, {}, kNow), DiskId{3});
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

TEST(ReplicaSelectorTest, StreamingReadFollowsTheRunsDespiteLoad) {
  ReplicaSelector selector;
  selector.RecordReadReceipt(DiskId{5}, {.queue_time = 1s}, kNow);
  EXPECT_EQ(selector.SelectReplica(BuildGroup(), {FileId{9}, 0, kMiB}, {}, kNow), DiskId{3});
  EXPECT_EQ(selector.SelectReplica(BuildGroup(), {FileId{9}, kMiB, kMiB}, {}, kNow), DiskId{5});
  EXPECT_EQ(selector.SelectReplica(BuildGroup(), {FileId{9}, kMiB, kMiB}, DiskId{5}, kNow), DiskId{3});
}

}  // namespace
}  // namespace fairfs
