// Flash in front of hard disks: placement, spilling, demotion and faults. The history checks all data.
#include "protocol/pools.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

constexpr uint64_t kUnit = kMinStripeUnit;
constexpr uint64_t kFlashSize = 16 * kMiB;

// Clients 0 and 2 belong to one job, and client 1 to another.
class PoolTest : public Scenario {
 protected:
  void StartPools(uint64_t seed = 1, uint32_t flash_host_count = 3) {
    StartCluster({.storage_host_count = 3,
                  .disk = {.size = 8 * kFlashSize},
                  .flash_per_host = 1,
                  .flash_host_count = flash_host_count,
                  .flash = {.size = kFlashSize, .max_latency = 100us}},
                 PlantedBug::kNone, seed);
    cluster_->network().InterceptOutgoing([this](const InterceptedCall& call) {
      if (call.request.type != WriteRequest::kType) return;
      const ObjectTarget target = Decode<WriteRequest>(call.request.body).value().target;
      last_disks_[target.object.file] = target.disk;
    });
    last_disks_.clear();
    writes_.clear();
  }

  ClusterMap GetMap() { return cluster_->GetStatus().value().map; }

  OperationId SubmitWrite(uint32_t client, uint32_t file, uint64_t offset, uint64_t length = kUnit) {
    Operation write = MakeWrite(offset, length);
    write.file = file;
    writes_.push_back(write);
    return Submit(client, write);
  }

  // Writes [begin, end) with 8 blocking ranks, at about 10 MiB/s, and returns the longest latency.
  Duration WriteRange(uint32_t client, uint32_t file, uint64_t begin, uint64_t end) {
    Duration max_latency{};
    while (begin < end && !HasFailure()) {
      std::vector<OperationId> ids;
      for (; ids.size() < 8 && begin < end; begin += kUnit) ids.push_back(SubmitWrite(client, file, begin));
      for (const OperationId id : ids) max_latency = std::max(max_latency, ExpectSuccess(id).GetLatency());
      RunFor(40ms);
    }
    return max_latency;
  }

  // Of the last attempt of the last write to `file`, which `client` has open.
  bool WasWrittenToFlash(uint32_t client, uint32_t file) {
    return GetMap().FindDisk(last_disks_.at(FileId{GetClient(client).GetAttributes(file).inode}))->is_flash;
  }

  double GetFreeFraction(bool is_flash) {
    const ClusterStatus status = cluster_->GetStatus().value();
    double fraction = 1;
    for (const DiskInfo& disk : status.map.disks) {
      if (disk.is_flash != is_flash) continue;
      fraction = std::min(fraction, 1.0 * status.disks[disk.id.value].free_bytes / disk.capacity_bytes);
    }
    return fraction;
  }

  void TruncateFile(uint32_t client, uint32_t file) {
    Run(client, {.kind = OperationKind::kTruncate, .file = file});
    std::erase_if(writes_, [&](const Operation& write) { return write.file == file; });
  }

  // Reads what was written, for the history's checks, and compares the replicas.
  ClusterMap VerifyData() {
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    for (Operation read : writes_) {
      read.kind = OperationKind::kRead;
      Run(2, read);
    }
    EXPECT_OK(cluster_->CheckReplicasAreEqual(map));
    EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
    for (const GroupInfo& group : map.groups) {
      for (const GroupMember& member : group.members) EXPECT_EQ(map.FindDisk(member.disk)->pool, group.pool);
    }
    return map;
  }

  std::map<FileId, DiskId> last_disks_;
  std::vector<Operation> writes_;
};

TEST_F(PoolTest, NewDataGoesToFlashAndThePoolsSurviveAPowerLoss) {
  StartPools();
  WriteRange(0, 0, kUnit, 4 * kMiB);
  RestartServersAfterPowerLoss(PowerLossMode::kRandom);
  const ClusterMap map = VerifyData();
  EXPECT_EQ(GetPoolName(map, GetWritePool(map)), "flash");
  EXPECT_EQ(GetPoolName(map, GetCapacityPool(map)), "capacity");
  EXPECT_THAT(map.groups, testing::Each(testing::Field(&GroupInfo::pool, GetWritePool(map))));
}

TEST_F(PoolTest, SegmentLargerThanFlashSpillsAndLeavesFlashToAnotherJob) {
  StartPools();
  ASSERT_OK(cluster_->CreateFile(1));
  ASSERT_OK(cluster_->CreateFile(2));
  for (uint64_t step = 0; step < 15; ++step) {
    EXPECT_LT(WriteRange(0, 1, step * 2 * kMiB, (step + 1) * 2 * kMiB), 500ms);
    ExpectSuccess(SubmitWrite(1, 2, kMiB + step * kUnit, 4 * kKiB));
    const OperationId id = SubmitWrite(1, 2, kMiB + (step + 100) * kUnit, 4 * kKiB);
    EXPECT_LT(ExpectSuccess(id).GetLatency(), 30ms);
    EXPECT_TRUE(WasWrittenToFlash(1, 2));
  }
  EXPECT_FALSE(WasWrittenToFlash(0, 1));
  EXPECT_THAT(GetFreeFraction(/*is_flash=*/true), testing::AllOf(testing::Gt(0.08), testing::Lt(0.3)));
  VerifyData();
}

TEST_F(PoolTest, SpilledSegmentReturnsWhenFlashHasRoom) {
  StartPools();
  ASSERT_OK(cluster_->CreateFile(1));
  WriteRange(0, 1, 0, 24 * kMiB);
  WriteRange(0, 0, kMiB, 2 * kMiB);
  EXPECT_FALSE(WasWrittenToFlash(0, 0));
  TruncateFile(0, 1);
  WriteRange(0, 0, 2 * kMiB, 14 * kMiB);
  EXPECT_TRUE(WasWrittenToFlash(0, 0));
  VerifyData();
}

TEST_F(PoolTest, FirstSegmentsOfSmallFilesSpill) {
  StartPools();
  constexpr uint32_t kFileCount = 48;
  constexpr uint32_t kEarlyFileCount = 32;  // They exist before flash is full, and exceed its space.
  for (uint32_t file = 1; file <= kEarlyFileCount; ++file) ASSERT_OK(cluster_->CreateFile(file));
  for (uint32_t file = 1; file <= kFileCount; ++file) {
    if (file > kEarlyFileCount) {
      ASSERT_OK(cluster_->CreateFile(file));
    }
    EXPECT_LT(WriteRange(0, file, 0, 12 * kUnit), 500ms);
  }
  EXPECT_FALSE(WasWrittenToFlash(0, kFileCount));
  VerifyData();
}

TEST_F(PoolTest, GrowthOfUnitsThatCannotMoveDemotesTheirGroups) {
  StartPools();
  constexpr uint64_t kEnd = 28 * kMiB;
  for (uint64_t offset = kMiB; offset < kEnd; offset += kUnit) ExpectSuccess(SubmitWrite(0, 0, offset, kKiB));
  EXPECT_EQ(std::ranges::count(GetMap().groups, PoolId{0}, &GroupInfo::pool), 0);
  WriteRange(0, 0, kMiB, kEnd);
  WriteRange(0, 0, kMiB, 4 * kMiB);
  EXPECT_NE(std::ranges::count(VerifyData().groups, PoolId{0}, &GroupInfo::pool), 0);
}

TEST_F(PoolTest, GroupWithoutAFlashPartnerMovesToHardDisks) {
  StartPools(/*seed=*/1, /*flash_host_count=*/2);
  WriteRange(0, 0, kUnit, 2 * kMiB);
  StorageHost& host = cluster_->storage_hosts()[0];
  host.CutPower();
  EXPECT_LT(WriteRange(0, 0, 2 * kMiB, 4 * kMiB), 3s);
  RunFor(30s);
  const ClusterMap map = GetMap();
  for (const GroupInfo& group : map.groups) {
    EXPECT_EQ(group.members.size(), 2);
    for (const GroupMember& member : group.members) EXPECT_FALSE(map.FindDisk(member.disk)->is_flash);
  }
  host.Start();
  VerifyData();
  WriteRange(0, 0, 4 * kMiB, 16 * kMiB);
  EXPECT_TRUE(WasWrittenToFlash(0, 0));
}

enum class FlashFault : uint8_t { kKill, kPowerLoss, kPartition };

class PoolFaultTest : public PoolTest,
                      public testing::WithParamInterface<std::tuple<FlashFault, uint64_t>> {};

// The seed chooses how full flash is at the fault, so it may interrupt a spill.
TEST_P(PoolFaultTest, LossOfAFlashServerStallsNoWriteForLongAndLosesNothing) {
  const auto [fault, seed] = GetParam();
  StartPools(seed, /*flash_host_count=*/2 + seed % 2);
  StorageHost& host = cluster_->storage_hosts()[cluster_->random().DrawBelow(2)];
  const uint64_t fault_offset = cluster_->random().DrawBetween(4, 18) * kMiB;
  WriteRange(0, 0, kUnit, fault_offset);
  const OperationId interrupted = SubmitWrite(2, 0, fault_offset, 8 * kUnit);
  RunFor(cluster_->random().DrawDuration(10us, 2ms));
  if (fault == FlashFault::kKill) host.Kill();
  if (fault == FlashFault::kPowerLoss) host.CutPower();
  if (fault == FlashFault::kPartition) CutLinks(host, [](const SimulatedHost&) { return true; });
  EXPECT_LT(WriteRange(0, 0, fault_offset + 8 * kUnit, 26 * kMiB), 3s);
  EXPECT_LT(ExpectSuccess(interrupted).GetLatency(), 3s);
  RunFor(cluster_->random().DrawDuration(1s, 20s));
  HealNetwork();
  host.Start();
  VerifyData();
}

INSTANTIATE_TEST_SUITE_P(Seeds, PoolFaultTest,
                         testing::Combine(testing::Values(FlashFault::kKill, FlashFault::kPowerLoss,
                                                          FlashFault::kPartition),
                                          testing::Range<uint64_t>(1, 5)));

}  // namespace
}  // namespace fairfs
