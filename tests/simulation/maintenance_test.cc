// Planned outages of a storage server.
#include "erasure/set_health.h"
#include "replication/group_recovery.h"
#include "simulation/encoded_files.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

class MaintenanceTest : public Scenario {
 protected:
  void SetUp() override {
    StartCluster({.storage_host_count = 5});
    disk_ = GetGroup().members[1].disk;
    ASSERT_OK(cluster_->SetMaintenance(disk_, 100s));
    secondary_->CutPower();
    RunFor(5s);
    second_write_ = Run(0, MakeWrite(kLength)).id;
    RunFor(40s);
    ASSERT_FALSE(HasTwoCopies());
  }

  GroupInfo GetGroup() { return *cluster_->GetStatus()->map.FindGroup(group_); }
  bool HasTwoCopies() { return HasTwoFullCopies(cluster_->GetStatus()->map.disks, GetGroup()); }
  void ExpectBothWrites() {
    EXPECT_THAT(Run(1, MakeRead(0, 2 * kLength)).runs,
                testing::ElementsAre(DataRun{0, kLength, first_write_},
                                     DataRun{kLength, 2 * kLength, second_write_}));
  }

  DiskId disk_;
  OperationId second_write_ = 0;
};

TEST_F(MaintenanceTest, ReturningDiskRejoinsItsGroup) {
  secondary_->Start();
  ASSERT_OK(cluster_->WaitUntilSettled());
  EXPECT_NE(GetGroup().FindMember(disk_), nullptr);
  ExpectBothWrites();
}

TEST_F(MaintenanceTest, OutlastsAnElectionAndEndsByItself) {
  for (SimulatedHost& host : cluster_->metadata_hosts()) host.CutPower();
  for (SimulatedHost& host : cluster_->metadata_hosts()) host.Start();
  RunFor(35s);
  EXPECT_FALSE(HasTwoCopies());
  RunFor(30s);
  EXPECT_TRUE(HasTwoCopies());
  secondary_->Start();
}

TEST_F(MaintenanceTest, FailureOfTheReplacementStartsTheCopy) {
  StorageHost& replacement = GetMemberHost(cluster_->GetStatus()->map, 1);
  replacement.CutPower();
  RunFor(20s);
  EXPECT_TRUE(HasTwoCopies());
  replacement.Start();
  secondary_->Start();
}

TEST_F(MaintenanceTest, NoWriteIsLostWithTheRemainingFullCopy) {
  WipeDisks(*primary_);
  RunFor(5s);
  primary_->Start();
  secondary_->Start();
  RunFor(10s);
  std::ignore = cluster_->AcceptLoss(cluster_->GetStatus()->map, group_);
  ExpectBothWrites();
}

TEST_F(MaintenanceTest, SecondFailureDomainIsRefused) {
  const DiskId other = GetGroup().members[0].disk;
  EXPECT_ERROR(cluster_->SetMaintenance(other, 1h), ErrorCode::kInvalidArgument);
  ASSERT_OK(cluster_->SetMaintenance(disk_, 0s));
  EXPECT_OK(cluster_->SetMaintenance(other, 1h));
  RunFor(5s);
  EXPECT_TRUE(HasTwoCopies());
  secondary_->Start();
}

TEST(ChunkMaintenanceTest, ChunksAreRebuiltOnlyAfterAnotherFailure) {
  spdlog::set_level(spdlog::level::off);
  SimulatedCluster cluster(
      /*seed=*/1, {.storage_host_count = 9,
                   .client_host_count = 0,
                   .disk = {.size = 16 * kMiB},
                   .erasure_code = ErasureCode{4, 2}});
  ASSERT_OK(cluster.WaitUntilSettled());
  EncodedFiles files(cluster);
  ASSERT_OK(files.WriteFile(600 * kKiB));
  const CodeSetId set = BaseMap(files.committed_files().front().attempt.base).ListChunks().front().id.set;
  const auto get_disk = [&](size_t index) {
    return FindCodeSet(cluster.GetStatus()->map, set)->members[index].disk;
  };
  const auto cut_power = [&](DiskId disk) {
    cluster.storage_hosts().at(cluster.GetStatus()->map.FindDisk(disk)->server.value).CutPower();
    cluster.scheduler().RunFor(90s);
  };
  const DiskId disk = get_disk(0);
  ASSERT_OK(cluster.SetMaintenance(disk, 1h));
  cut_power(disk);
  EXPECT_EQ(get_disk(0), disk);
  cut_power(get_disk(1));
  EXPECT_EQ(CountUnavailableMembers(cluster.GetStatus()->map, *FindCodeSet(cluster.GetStatus()->map, set)),
            0);
}

}  // namespace
}  // namespace fairfs
