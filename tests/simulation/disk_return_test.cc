// Disks that drop out and return while their server keeps running.
#include "simulation/encoded_files.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

using testing::HasSubstr;

class DiskReturnTest : public Scenario {
 protected:
  // Returns the disk once its server has closed it.
  SimulatedDisk& DisconnectPrimary() {
    SimulatedDisk& disk = primary_->disks().front();
    disk.Disconnect();
    last_write_ = Run(0, MakeWrite()).id;
    RunFor(2s);
    EXPECT_THAT(primary_->reports().at(0).failure, HasSubstr("I/O error"));
    return disk;
  }

  OperationId last_write_ = 0;
};

TEST_F(DiskReturnTest, DiskCatchesUpAndThenServesAsTheOnlyCopy) {
  StartCluster();
  const DiskReport old_report = primary_->reports().at(0);
  DisconnectPrimary().Reconnect();
  const Result<ClusterStatus> status = cluster_->WaitUntilSettled();
  ASSERT_OK(status);
  EXPECT_EQ(primary_->reports().at(0).uuid, old_report.uuid);
  EXPECT_NE(primary_->reports().at(0).incarnation, old_report.incarnation);
  EXPECT_OK(cluster_->CheckReplicasAreEqual(status->map));
  ASSERT_TRUE(&GetMemberHost(status->map, 0) == primary_ || &GetMemberHost(status->map, 1) == primary_);
  for (StorageHost& host : cluster_->storage_hosts()) {
    if (&host != primary_) host.Kill();
  }
  ExpectData(1, last_write_);
}

TEST_F(DiskReturnTest, BlankOrOtherDiskIsNeitherUsedNorChanged) {
  StartCluster();
  SimulatedDisk& disk = DisconnectPrimary();
  disk.LosePower(/*seed=*/1, PowerLossMode::kRandom);
  const MemoryImage original = disk.image();
  const uint64_t uuid = primary_->reports().at(0).uuid;
  for (const MemoryImage& image : {MemoryImage(original.GetSize()), secondary_->disks().front().image()}) {
    disk.ReplaceImage(image);
    disk.Reconnect();
    const uint32_t open_count = primary_->GetOpenCount(0);
    RunFor(20s);
    EXPECT_GT(primary_->GetOpenCount(0), open_count);
    EXPECT_EQ(disk.image().GetLastWriteSequence(), image.GetLastWriteSequence());
    EXPECT_EQ(primary_->reports().at(0).uuid, uuid);
    EXPECT_NE(primary_->reports().at(0).failure, "");
    ExpectData(1, last_write_);
  }
  disk.ReplaceImage(original);
  EXPECT_OK(cluster_->WaitUntilSettled());
}

TEST_F(DiskReturnTest, OldImageIsNotTakenForComplete) {
  StartCluster();
  const MemoryImage old_image = primary_->disks().front().image();
  Run(0, MakeWrite());
  SimulatedDisk& disk = DisconnectPrimary();
  secondary_->Kill();
  disk.ReplaceImage(old_image);
  disk.Reconnect();
  const OperationId read = Submit(1, MakeRead());
  RunFor(10s);
  secondary_->Start();
  EXPECT_THAT(ExpectSuccess(read).runs, testing::ElementsAre(DataRun{0, kLength, last_write_}));
}

TEST_F(DiskReturnTest, DiskThatKeepsFailingIsRetriedRarelyAndSparesItsNeighbour) {
  StartCluster({.storage_host_count = 3, .disks_per_host = 2});
  const uint64_t neighbour_incarnation = primary_->reports().at(1).incarnation;
  SimulatedDisk& disk = primary_->disks().front();
  for (int second = 0; second < 100; ++second) {
    const auto report = std::ranges::find(primary_->reports(), 0U, &DiskReport::slot);
    report->failure.empty() ? disk.Disconnect() : disk.Reconnect();
    Run(0, MakeWrite(), 5s);
    // A metadata change makes every disk write.
    ASSERT_OK(cluster_->CreateFile(1 + second));
    RunFor(1s);
  }
  EXPECT_THAT(primary_->GetOpenCount(0), testing::AllOf(testing::Ge(4), testing::Le(5)));
  EXPECT_EQ(std::ranges::find(primary_->reports(), 1U, &DiskReport::slot)->incarnation,
            neighbour_incarnation);
}

TEST_F(DiskReturnTest, DiskWithAnOperationInProgressIsNotReopened) {
  StartCluster({.storage_host_count = 4, .disk = {.size = 32 * kMiB}});
  primary_->disks().front().SetHangingSuperblock(true);
  for (int index = 0; index < 80; ++index) Run(0, MakeWrite(0, 64 * kKiB));
  RunFor(60s);
  EXPECT_THAT(primary_->reports().at(0).failure, HasSubstr("over 30 s"));
  EXPECT_EQ(primary_->GetOpenCount(0), 1);
}

TEST_F(DiskReturnTest, ReadThatWaitsForAClosedDiskIsAnswered) {
  StartCluster();
  RestartServersAfterPowerLoss(PowerLossMode::kDropAll);  // Empties the caches.
  const ClusterMap map = cluster_->WaitUntilSettled().value().map;
  const GroupInfo& group = *map.FindGroup(group_);
  const DiskInfo& member = *map.FindDisk(group.members[0].disk);
  const ObjectId object = cluster_->ListObjects(map, group, member.id).value().at(0).object;
  GetMemberHost(map, 0).disks().front().Disconnect();
  Submit(0, MakeWrite());
  const TimePoint start_time = cluster_->scheduler().GetTime();
  const auto reply = cluster_->CallServer(member.address, ScrubRequest{member.id, group.epoch, object});
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr("closed during the request"));
  EXPECT_LT(cluster_->scheduler().GetTime() - start_time, 2s);
}

TEST_F(DiskReturnTest, ChunksReturnWithTheirDisk) {
  ClusterOptions options{.storage_host_count = 4, .disk = {.size = 64 * kMiB}, .flash_per_host = 1};
  options.erasure_code = ErasureCode{2, 2};
  StartCluster(options);
  EncodedFiles files(*cluster_);
  ASSERT_OK(files.WriteFile(256 * kKiB));
  StorageHost& host = cluster_->storage_hosts().front();
  EncodedFile interrupted = files.BeginFile(256 * kKiB).value();
  for (SimulatedDisk& disk : host.disks()) disk.Disconnect();
  EXPECT_FALSE(files.UploadChunks(interrupted));
  RunFor(3s);
  for (SimulatedDisk& disk : host.disks()) disk.Reconnect();
  ASSERT_OK(cluster_->WaitUntilSettled());
  EXPECT_EQ(host.GetOpenCount(0), 2);
  EXPECT_EQ(host.GetOpenCount(1), 2);
  EXPECT_OK(files.WriteFile(256 * kKiB));
  EXPECT_OK(files.CheckComplete());
}

}  // namespace
}  // namespace fairfs
