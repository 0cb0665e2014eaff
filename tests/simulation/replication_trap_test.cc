// Known ways in which a store with two replicas loses data. journal/earlier-measurements.md numbers them.
// Where a test has a planted bug, it runs a second time to show that the checks detect that bug.
#include "replication/peer_messages.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class ReplicationTrapTest : public Scenario {
 protected:
  void ExpectViolation(const std::string& text) {
    EXPECT_THAT(cluster_->ListViolations(), Contains(HasSubstr(text)));
    cluster_.reset();
  }

  // The write is durable on the primary alone when that disk is destroyed.
  OperationId LosePrimaryDuringWrite() {
    DropMessages(ReplicateRequest::kType, /*is_reply=*/false, *secondary_);
    const OperationId write = Submit(0, MakeWrite());
    RunFor(100ms);
    read_during_write_ = Submit(1, MakeRead());
    RunFor(100ms);
    GetClient(0).Kill();
    WipeDisks(*primary_);
    HealNetwork();
    return write;
  }

  // The first write commits but its reply is lost, a second replaces it, and the primary fails.
  OperationId RetryAfterOverwriteAndFailover() {
    DropMessages(WriteRequest::kType, /*is_reply=*/true, GetClient(0));
    const OperationId retried = Submit(0, MakeWrite());
    RunFor(100ms);
    ExpectData(1, retried);
    const OperationId overwrite = Run(1, MakeWrite()).id;
    GetClient(0).SetPaused(true);
    // Both original members are replaced, so the request id must have been copied with the data.
    for (StorageHost* host : {primary_, secondary_}) {
      WipeDisks(*host);
      host->Start();
      EXPECT_OK(cluster_->WaitUntilSettled());
    }
    HealNetwork();
    GetClient(0).SetPaused(false);
    ExpectSuccess(retried);
    return overwrite;
  }

  // Client 1 can reach only the two original members, and the primary no server at all.
  OperationId ReadFromReplacedPrimary() {
    CutLinks(*primary_, [&](const SimulatedHost& peer) { return &peer != &GetClient(1); });
    CutLinks(GetClient(1), [&](const SimulatedHost& peer) { return &peer != primary_; });
    Run(0, MakeWrite());
    const OperationId read = Submit(1, MakeRead());
    RunFor(30s);
    return read;
  }

  // Damages the first byte of each copy of the data of `write` on the host's disk.
  static void CorruptData(StorageHost& host, OperationId write) {
    std::string word(kWordSize, '\0');
    FillWriteData(write, 0, word);
    MemoryImage& image = host.disks().front().image();
    const size_t address = image.Read(0, image.GetSize()).view().find(word);
    ASSERT_NE(address, std::string::npos);
    image.Corrupt(address);
  }

  OperationId read_during_write_ = 0;
};

TEST_F(ReplicationTrapTest, Trap1NoAcknowledgementWithoutSecondServer) {
  StartCluster({.storage_host_count = 2, .disks_per_host = 2});
  secondary_->Kill();
  const OperationId write = Submit(0, MakeWrite());
  RunFor(20s);
  EXPECT_TRUE(IsPending(write));
  secondary_->Start();
  ExpectSuccess(write);
}

TEST_F(ReplicationTrapTest, Trap1ReplacementTakesWritesBeforeItsBackfill) {
  StartCluster();
  cluster_->network().AddDeliveryFilter([](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |= envelope.type == FetchRequest::kType;
  });
  secondary_->CutPower();
  Run(0, MakeWrite(kLength), /*timeout=*/3s);
  EXPECT_EQ(cluster_->GetStatus().value().map.FindGroup(group_)->CountSyncedMembers(), 1);
}

TEST_F(ReplicationTrapTest, Trap2WriteOnOneDiskIsNotReadable) {
  StartCluster();
  EXPECT_TRUE(IsPending(LosePrimaryDuringWrite()));
  EXPECT_THAT(ExpectSuccess(read_during_write_).runs, ElementsAre(DataRun{0, kLength, first_write_}));
  ExpectData(1, first_write_);
}

TEST_F(ReplicationTrapTest, DetectsAcknowledgementOfOneCopy) {
  StartCluster({.storage_host_count = 4}, PlantedBug::kAcknowledgeOneCopy);
  LosePrimaryDuringWrite();
  Run(1, MakeRead());
  EXPECT_THAT(cluster_->ListViolations(), Contains(HasSubstr("while durable on 1 servers")));
  ExpectViolation("no order of the operations");
}

TEST_F(ReplicationTrapTest, Trap3RetryTakesEffectOnce) {
  StartCluster();
  ExpectData(1, RetryAfterOverwriteAndFailover());
}

TEST_F(ReplicationTrapTest, DetectsRetryThatIsAppliedTwice) {
  StartCluster({.storage_host_count = 4}, PlantedBug::kApplyRetryTwice);
  RetryAfterOverwriteAndFailover();
  Run(1, MakeRead());
  ExpectViolation("no order of the operations");
}

TEST_F(ReplicationTrapTest, Trap4ReplacedPrimaryServesNoRead) {
  StartCluster();
  const OperationId read = ReadFromReplacedPrimary();
  EXPECT_TRUE(IsPending(read));
  HealNetwork();
  EXPECT_NE(ExpectSuccess(read).runs.at(0).source, first_write_);
}

TEST_F(ReplicationTrapTest, DetectsReadWithoutLease) {
  StartCluster({.storage_host_count = 4}, PlantedBug::kReadWithoutLease);
  ReadFromReplacedPrimary();
  ExpectViolation("no order of the operations");
}

TEST_F(ReplicationTrapTest, Trap5SeparatedMembersDoNotDecideAlone) {
  StartCluster();
  for (MetadataHost& host : cluster_->metadata_hosts()) host.Kill();
  CutLinks(*primary_,
           [&](const SimulatedHost& peer) { return &peer == secondary_ || &peer == &GetClient(1); });
  const std::array writes = {Submit(0, MakeWrite()), Submit(1, MakeWrite())};
  RunFor(10s);
  EXPECT_TRUE(IsPending(writes[0]) && IsPending(writes[1]));

  for (MetadataHost& host : cluster_->metadata_hosts()) host.Start();
  ExpectSuccess(writes[0]);
  HealNetwork();
  ExpectSuccess(writes[1]);
  const OperationId last_write = Run(2, MakeRead()).runs.at(0).source;
  for (uint32_t client = 0; client < 2; ++client) ExpectData(client, last_write);
  EXPECT_OK(cluster_->CheckReplicasAreEqual(cluster_->WaitUntilSettled().value().map));
}

TEST_F(ReplicationTrapTest, Trap6OldOrEmptyDiskNeverAnswersInPlaceOfTheGoodCopy) {
  for (const bool is_empty : {false, true}) {
    StartCluster();
    SimulatedDisk& disk = primary_->disks().front();
    const MemoryImage image = is_empty ? MemoryImage(disk.image().GetSize()) : disk.image();
    const OperationId write = Run(0, MakeWrite()).id;
    RunFor(1s);
    primary_->CutPower();
    secondary_->CutPower();
    disk.ReplaceImage(image);
    primary_->Start();
    const OperationId read = Submit(1, MakeRead());
    RunFor(20s);
    EXPECT_TRUE(IsPending(read));

    secondary_->Start();
    if (is_empty) {
      // No other copy can confirm that the restarted secondary is complete.
      RunFor(10s);
      EXPECT_TRUE(IsPending(read));
      ASSERT_OK(cluster_->AcceptLoss(cluster_->GetStatus().value().map, group_));
    }
    EXPECT_THAT(ExpectSuccess(read).runs, ElementsAre(DataRun{0, kLength, write}));
    EXPECT_OK(cluster_->CheckReplicasAreEqual(cluster_->WaitUntilSettled().value().map));
    TearDown();
  }
}

TEST_F(ReplicationTrapTest, Trap7AcknowledgedWriteSurvivesImmediatePowerLoss) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite()).id;
  RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
  ExpectData(1, write);
}

TEST_F(ReplicationTrapTest, DetectsAcknowledgementBeforeFlush) {
  StartCluster({.storage_host_count = 4}, PlantedBug::kAcknowledgeBeforeFlush);
  ExpectViolation("while durable on 0 servers");
}

TEST_F(ReplicationTrapTest, Trap8FailedFlushTakesOnlyThatDiskOffline) {
  StartCluster({.storage_host_count = 3, .disks_per_host = 2});
  const ClusterMap map = cluster_->GetStatus().value().map;
  const DiskInfo& failed = *map.FindDisk(map.FindGroup(group_)->members[0].disk);
  // Only one flush fails, so a retry of it would appear to succeed.
  primary_->disks().at(failed.slot).FailNext(DiskOperation::kFlush);
  const OperationId write = Run(0, MakeWrite(), /*timeout=*/3s).id;
  RunFor(5s);
  const ClusterStatus status = cluster_->GetStatus().value();
  for (const DiskInfo& disk : status.map.disks) EXPECT_EQ(disk.is_up, disk.id != failed.id);
  EXPECT_THAT(status.disks[failed.id.value].failure, HasSubstr("I/O error"));
  ExpectData(1, write);
}

TEST_F(ReplicationTrapTest, Trap9DamagedDataIsRepairedFromTheOtherCopy) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite()).id;
  RunFor(1s);
  CorruptData(*primary_, write);
  RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
  // Unlike a cut link, this also stops a read that the primary relays.
  DropMessages(ReadRequest::kType, /*is_reply=*/false, *secondary_);
  ExpectData(1, write);
  WipeDisks(*secondary_);
  secondary_->Start();
  HealNetwork();
  EXPECT_OK(cluster_->ScrubObjects(cluster_->WaitUntilSettled().value().map));
  ExpectData(1, write);
}

TEST_F(ReplicationTrapTest, Trap9BackgroundScrubRepairsUnreadData) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite()).id;
  RunFor(1s);
  CorruptData(*primary_, write);
  RunFor(6min);  // The first scrub starts after 5 minutes.
  CorruptData(*secondary_, write);
  ExpectData(1, write);
}

TEST_F(ReplicationTrapTest, Trap9DamageToBothCopiesIsAnErrorAndNotAHole) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite()).id;
  RunFor(1s);
  CorruptData(*primary_, write);
  CorruptData(*secondary_, write);
  RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
  const Operation read = cluster_->WaitForOperation(Submit(1, MakeRead()));
  EXPECT_EQ(read.error.value_or(Error{}).code, ErrorCode::kCorrupt) << DescribeOperation(read);
  ExpectViolation("the error is not retryable");
}

TEST_F(ReplicationTrapTest, Trap10TornWriteLeavesTheUnitWhole) {
  std::set<bool> outcomes;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StartCluster({.disk = {.is_modelled = true}}, PlantedBug::kNone, seed);
    const OperationId old_write = Run(0, MakeWrite(0, kMinStripeUnit)).id;
    Submit(0, MakeWrite(0, kMinStripeUnit));
    RunFor(seed * 200us);
    GetClient(0).Kill();
    RestartServersAfterPowerLoss(PowerLossMode::kRandom);
    const std::vector<DataRun> runs = Run(1, MakeRead(0, kMinStripeUnit)).runs;
    ASSERT_EQ(runs.size(), 1);
    outcomes.insert(runs.front().source == old_write);
    TearDown();
  }
  EXPECT_THAT(outcomes, ElementsAre(false, true));
}

}  // namespace
}  // namespace fairfs
