// Disks that fail their reads or hang, and servers that are paused.
#include <gtest/gtest-spi.h>

#include "simulation/scenario.h"
#include "store/format.h"

namespace fairfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DiskFaultTest : public Scenario {
 protected:
  // Leaves the data on the disks only, and no index page in memory.
  void EmptyCaches() {
    for (int restart = 0; restart < 2; ++restart) {
      RunFor(2s);
      RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
      ASSERT_OK(cluster_->WaitUntilSettled());
    }
  }

  static void FailReadsFrom(StorageHost& host, uint64_t address) {
    host.disks().front().SetFailingReads([address](uint64_t offset, uint64_t) { return offset >= address; });
  }
};

TEST_F(DiskFaultTest, TransientReadErrorsOfTheOnlyCopyLoseNothing) {
  // All blocks fail, or all but the superblock.
  for (const auto& [address, duration] :
       {std::pair<uint64_t, Duration>(0, 25s), std::pair<uint64_t, Duration>(store::kFirstZoneAddress, 5s)}) {
    StartCluster();
    EmptyCaches();
    secondary_->Kill();
    RunFor(3s);
    FailReadsFrom(*primary_, address);
    const OperationId read = Submit(1, MakeRead());
    RunFor(duration);
    primary_->disks().front().SetFailingReads(nullptr);
    ExpectSuccess(read);
    RunFor(30s);
    ExpectData(2, first_write_);
  }
}

// LOSS723, expected to fail.
TEST_F(DiskFaultTest, KnownIssueLongReadErrorsOfTheOnlyCopyLoseItsIndexPage) {
  StartCluster();
  EmptyCaches();
  FailReadsFrom(*primary_, store::kFirstZoneAddress);
  WipeDisks(*secondary_);
  Submit(2, MakeRead());
  RunFor(15s);
  primary_->disks().front().SetFailingReads(nullptr);
  RunFor(60s);
  const Operation read = cluster_->WaitForOperation(Submit(1, MakeRead()), 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read.IsSuccessful()), "IsSuccessful");
  cluster_.reset();  // The history checker reports the same error.
}

TEST_F(DiskFaultTest, DiskThatCannotReadGoesOfflineAndDelaysNoReadOfTheEnd) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite()).id;
  RunFor(1s);
  const ClusterMap map = cluster_->WaitUntilSettled().value().map;
  FailReadsFrom(*primary_, 0);
  for (uint32_t index = 0; index < 6; ++index) {
    EXPECT_THAT(Run(index % 3, MakeRead(0, 4 * kLength), 3s).runs, ElementsAre(DataRun{0, kLength, write}));
  }
  std::ignore = cluster_->ScrubObjects(map);  // In case the other member has served all reads.
  RunFor(2s);
  EXPECT_THAT(primary_->reports().at(0).failure, HasSubstr("all reads have failed"));
}

TEST_F(DiskFaultTest, HungSuperblockWriteTakesTheDiskOffline) {
  StartCluster({.storage_host_count = 4, .disk = {.size = 32 * kMiB}});
  primary_->disks().front().SetHangingSuperblock(true);
  // The idle disk then writes a checkpoint.
  for (int index = 0; index < 80; ++index) Run(0, MakeWrite(0, 64 * kKiB));
  RunFor(2s);
  Run(0, MakeWrite(), 40s);
  EXPECT_THAT(primary_->reports().at(0).failure, HasSubstr("over 30 s"));
}

TEST_F(DiskFaultTest, PauseOfAServerIsNotAHungDisk) {
  for (Duration delay = 0ms; delay < 10ms; delay += 500us) {
    StartCluster({.storage_host_count = 2, .disk = {.is_modelled = true}});
    const OperationId write = Submit(0, MakeWrite(0, 64 * kKiB));
    RunFor(delay);
    primary_->SetPaused(true);
    RunFor(40s);
    primary_->SetPaused(false);
    ExpectSuccess(write);
    ASSERT_EQ(primary_->reports().at(0).failure, "");
  }
}

TEST_F(DiskFaultTest, PathThatDropsLargePacketsCountsAsABrokenLink) {
  StartCluster();
  cluster_->network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
    const auto is_member = [&](std::string_view host) {
      return host == primary_->name() || host == secondary_->name();
    };
    delivery.is_dropped |=
        envelope.size > 1500 && is_member(envelope.source) && is_member(envelope.destination);
  });
  Run(0, MakeWrite(), 15s);
}

// HANG25, expected to fail.
TEST_F(DiskFaultTest, KnownIssueClientWhosePathDropsLargePacketsIsNotRelayed) {
  StartCluster();
  const auto max_size = std::make_shared<size_t>(1500);
  cluster_->network().AddDeliveryFilter([this, max_size](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |= envelope.size > *max_size && envelope.source == GetClient(0).name() &&
                           envelope.destination == primary_->name();
  });
  const OperationId write = Submit(0, MakeWrite());
  RunFor(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(IsPending(write)), "IsPending");
  *max_size = 0;
  ExpectSuccess(write, 5s);
  *max_size = SIZE_MAX;
}

TEST_F(DiskFaultTest, ReadsThatAHungDiskWouldDeferGoToTheOtherMember) {
  StartCluster({.storage_host_count = 2, .disk = {.size = 64 * kMiB}});
  for (uint64_t offset = 0; offset < kMiB; offset += 64 * kKiB) Run(0, MakeWrite(offset, 64 * kKiB));
  RunFor(1s);
  FailReadsFrom(*primary_, 0);
  std::vector<OperationId> reads;
  reads.reserve(48);
  for (uint32_t index = 0; index < 48; ++index) reads.push_back(Submit(index % 3, MakeRead(0, kMiB)));
  RunFor(5s);
  EXPECT_EQ(std::ranges::count_if(reads, [this](OperationId read) { return IsPending(read); }), 0);
}

// The secondary refers a read of a recent write to the primary, whose disk does not answer.
TEST_F(DiskFaultTest, ReadOfARecentWriteIsHedgedBesideAHungPrimary) {
  StartCluster();
  Run(0, MakeWrite());
  FailReadsFrom(*primary_, 0);
  const TimePoint start_time = cluster_->scheduler().GetTime();
  Duration max_latency{};
  for (const OperationId read : {Submit(0, MakeRead()), Submit(1, MakeRead()), Submit(2, MakeRead())}) {
    max_latency = std::max(max_latency, ExpectSuccess(read).end_time - start_time);
  }
  EXPECT_LT(ConvertToSeconds(max_latency), 2.5);
}

}  // namespace
}  // namespace fairfs
