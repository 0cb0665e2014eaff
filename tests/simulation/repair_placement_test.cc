// Where the copies of a failed server go in a cluster that is nearly full.
#include "replication/peer_messages.h"
#include "replication/rebalancer.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

class RepairPlacementTest : public Scenario {
 protected:
  static constexpr uint32_t kHostCount = 12;
  static constexpr uint64_t kFileSize = kMiB;

  void StartFilledCluster(double fraction) {
    StartCluster({.storage_host_count = kHostCount, .disk = {.size = 16 * kMiB}});
    file_count_ =
        static_cast<uint32_t>(fraction * cluster_->GetStatus().value().usage.capacity_bytes / kFileSize);
    for (uint32_t file = 1; file <= file_count_; ++file) {
      ASSERT_OK(cluster_->CreateFile(file));
      WriteFile(file, kFileSize);
      RunFor(kHeartbeatInterval);
    }
    cluster_->network().InterceptOutgoing([this](const InterceptedCall& call) {
      fetch_count_ += call.request.type == FetchRequest::kType ? 1 : 0;
    });
  }

  void WriteFile(uint32_t file, uint64_t length) {
    Run(0, {.kind = OperationKind::kWrite, .file = file, .length = length});
  }

  uint64_t GetUsedBytes(StorageHost& host) {
    RunFor(1s);
    return host.reports().at(0).capacity_bytes - host.reports().at(0).free_bytes;
  }

  uint32_t file_count_ = 0;
  size_t fetch_count_ = 0;
};

TEST_F(RepairPlacementTest, DeadServerIsRestoredAndNoWriteFails) {
  StartFilledCluster(0.7);
  primary_->Kill();
  for (uint32_t file = 1; file <= file_count_; ++file) {
    WriteFile(file, kLength);
    RunFor(500ms);
  }
  const ClusterMap map = cluster_->GetStatus().value().map;
  for (const GroupInfo& group : map.groups) EXPECT_TRUE(IsMovable(map, group)) << group.id.value;
}

TEST_F(RepairPlacementTest, BlankDiskGetsTheDataOfItsPredecessor) {
  StartFilledCluster(0.7);
  const uint64_t used_bytes = GetUsedBytes(*primary_);
  WipeDisks(*primary_);
  RunFor(3s);
  primary_->Start();
  ASSERT_OK(cluster_->WaitUntilSettled());
  EXPECT_NEAR(GetUsedBytes(*primary_), used_bytes, kFileSize);
}

TEST_F(RepairPlacementTest, ShortRestartMovesNoOldData) {
  StartFilledCluster(0.3);
  const uint64_t used_bytes = GetUsedBytes(*primary_);
  primary_->Kill();
  RunFor(5s);
  primary_->Start();
  ASSERT_OK(cluster_->WaitUntilSettled());
  EXPECT_EQ(fetch_count_, 0);
  EXPECT_NEAR(GetUsedBytes(*primary_), used_bytes, 0.25 * kFileSize);
}

TEST_F(RepairPlacementTest, BlankDiskThatReturnsLateIsFilledInTheBackground) {
  StartFilledCluster(0.5);
  RunFor(2min);  // If the files were placed unevenly, the rebalancer's delay has already begun.
  primary_ = &GetMemberHost(cluster_->WaitUntilSettled().value().map, 0);
  const uint64_t used_bytes = GetUsedBytes(*primary_);
  WipeDisks(*primary_);
  RunFor(30s);
  primary_->Start();
  RunFor(30s);
  EXPECT_LT(GetUsedBytes(*primary_), kFileSize);
  RunFor(1min);
  EXPECT_GT(GetUsedBytes(*primary_), used_bytes / 2);
}

}  // namespace
}  // namespace fairfs
