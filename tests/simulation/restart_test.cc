// Disks that restart with a damaged tail, an old or forked image, or nothing, while other copies are offline.
#include <gtest/gtest-spi.h>

#include "replication/group_recovery.h"
#include "replication/peer_messages.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

enum class Loss : uint8_t { kDamagedTail, kOldImage };

class RestartTest : public Scenario {
 protected:
  static MemoryImage CopyImage(StorageHost& host) { return host.disks().front().image(); }
  GroupInfo GetGroup() { return *cluster_->GetStatus().value().map.FindGroup(group_); }

  Result<void> AcceptLoss() { return cluster_->AcceptLoss(cluster_->GetStatus().value().map, group_); }

  void KillServers() {
    for (SimulatedHost& host : cluster_->storage_hosts()) host.Kill();
    for (SimulatedHost& host : cluster_->metadata_hosts()) host.Kill();
  }
  void StartHostsExcept(const SimulatedHost& late_host) {
    for (SimulatedHost* host : cluster_->hosts()) {
      if (host != &late_host) host->Start();
    }
  }

  void ExpectGroupToWait() {
    const OperationId read = Submit(2, MakeRead());
    RunFor(20s);
    EXPECT_TRUE(IsPending(read));
    const ClusterMap map = cluster_->GetStatus().value().map;
    EXPECT_TRUE(IsWaiting(map.disks, *map.FindGroup(group_)));
  }

  // Kills the secondary and keeps its replacement incomplete until HealNetwork. `first_write_` is then only
  // on the original members, and the returned write, at offset kLength, only on the primary and the
  // replacement.
  OperationId WriteDuringRepair() {
    DropMessages(FetchRequest::kType, /*is_reply=*/false, *primary_);
    secondary_->Kill();
    return Run(0, MakeWrite(kLength)).id;
  }

  void ExpectBothWrites(OperationId second_write) {
    EXPECT_THAT(
        Run(1, MakeRead(0, 2 * kLength)).runs,
        testing::ElementsAre(DataRun{0, kLength, first_write_}, DataRun{kLength, 2 * kLength, second_write}));
  }
  void ExpectEqualReplicas() {
    EXPECT_OK(cluster_->CheckReplicasAreEqual(cluster_->WaitUntilSettled().value().map));
  }
};

class LostWriteTest : public RestartTest, public testing::WithParamInterface<Loss> {
 protected:
  void LoseWrite(StorageHost& host, OperationId write, const MemoryImage& earlier_image) {
    if (GetParam() == Loss::kOldImage) return host.disks().front().ReplaceImage(earlier_image);
    host.disks().front().LosePower(/*seed=*/0, PowerLossMode::kDropAll);
    std::string word(kWordSize, '\0');
    for (const uint64_t offset : {uint64_t{0}, kLength}) {
      FillWriteData(write, offset, word);
      MemoryImage& image = host.disks().front().image();
      const size_t address = image.Read(0, image.GetSize()).view().find(word);
      if (address != std::string::npos) return image.Corrupt(address);
    }
    FAIL() << "write " << write << " is not on " << host.name();
  }
};

TEST_P(LostWriteTest, GroupWaitsForTheLateMember) {
  for (const bool is_primary_late : {false, true}) {
    StartCluster();
    StorageHost& early_host = is_primary_late ? *secondary_ : *primary_;
    StorageHost& late_host = is_primary_late ? *primary_ : *secondary_;
    const MemoryImage image = CopyImage(early_host);
    const OperationId write = Run(0, MakeWrite()).id;
    KillServers();
    LoseWrite(early_host, write, image);
    StartHostsExcept(late_host);
    ExpectGroupToWait();
    late_host.Start();
    ExpectData(1, write);
    ExpectEqualReplicas();
    TearDown();
  }
}

TEST_P(LostWriteTest, IncompleteReplacementSuppliesTheWrite) {
  for (const bool is_full_restart : {false, true}) {
    StartCluster();
    WriteDuringRepair();
    const MemoryImage image = CopyImage(*primary_);
    const OperationId write = Run(0, MakeWrite(kLength)).id;
    is_full_restart ? KillServers() : primary_->Kill();
    LoseWrite(*primary_, write, image);
    HealNetwork();
    StartHostsExcept(*secondary_);
    ExpectBothWrites(write);
    TearDown();
  }
}

TEST_P(LostWriteTest, InterruptedMergeWaitsForTheOtherMember) {
  StartCluster();
  const MemoryImage image = CopyImage(*primary_);
  const OperationId write = Run(0, MakeWrite()).id;
  KillServers();
  LoseWrite(*primary_, write, image);
  DropMessages(FetchRequest::kType, /*is_reply=*/false, *secondary_);
  for (SimulatedHost* host : cluster_->hosts()) host->Start();
  RunFor(8s);
  secondary_->Kill();
  HealNetwork();
  ExpectGroupToWait();
  secondary_->Start();
  ExpectData(1, write);
}

INSTANTIATE_TEST_SUITE_P(EachLoss, LostWriteTest, testing::Values(Loss::kDamagedTail, Loss::kOldImage));

TEST_F(RestartTest, ImageFromBeforeTheRepairWaitsForTheFormerMember) {
  StartCluster();
  const MemoryImage image = CopyImage(*primary_);
  first_write_ = Run(0, MakeWrite()).id;
  const OperationId write = WriteDuringRepair();
  KillServers();
  primary_->disks().front().ReplaceImage(image);
  HealNetwork();
  StartHostsExcept(*secondary_);
  ExpectGroupToWait();
  secondary_->Start();
  ExpectBothWrites(write);
  ExpectEqualReplicas();
}

// The first attempt reaches only the primary, so the retry must copy the truncation to the replacement.
TEST_F(RestartTest, TruncationRetriedAfterFailoverSurvivesAnOldImage) {
  StartCluster();
  const MemoryImage image = CopyImage(*primary_);
  DropMessages(ListObjectsRequest::kType, /*is_reply=*/false, *primary_);  // Blocks the backfill.
  secondary_->Kill();
  Run(0, MakeTruncation(0));
  ASSERT_EQ(GetGroup().CountSyncedMembers(), 1);
  KillServers();
  primary_->disks().front().ReplaceImage(image);
  HealNetwork();
  for (SimulatedHost* host : cluster_->hosts()) host->Start();
  EXPECT_THAT(Run(1, MakeRead()).runs, testing::IsEmpty());
  ExpectEqualReplicas();
}

TEST_F(RestartTest, TruncationRepeatedInALaterEpochKeepsLaterWrites) {
  StartCluster();
  TruncateObjectsRequest request;
  cluster_->network().InterceptOutgoing([&request](const InterceptedCall& call) {
    if (call.request.type == TruncateObjectsRequest::kType)
      request = Decode<TruncateObjectsRequest>(call.request.body).value();
  });
  Run(0, MakeTruncation(0));
  Run(0, MakeWrite());
  secondary_->Kill();
  const OperationId write = Run(0, MakeWrite()).id;
  const ClusterMap map = cluster_->GetStatus().value().map;
  request.epoch = map.FindGroup(group_)->epoch;
  EXPECT_THAT(cluster_->CallServer(map.FindDisk(request.disk)->address, request).value().failed_indexes,
              testing::IsEmpty());
  ExpectData(1, write);
  secondary_->Start();
  ExpectEqualReplicas();
}

TEST_F(RestartTest, ForkedImageWithHigherSequenceIsNotTrusted) {
  StartCluster({.storage_host_count = 2});
  MemoryImage image = CopyImage(*primary_);
  for (int index = 0; index < 50; ++index) Run(0, MakeWrite());
  primary_->CutPower();
  const MemoryImage first_branch = CopyImage(*primary_);
  primary_->disks().front().ReplaceImage(image);
  primary_->Start();
  ExpectEqualReplicas();
  const OperationId write = Run(0, MakeWrite()).id;
  KillServers();
  primary_->disks().front().ReplaceImage(first_branch);
  StartHostsExcept(*secondary_);
  ExpectGroupToWait();
  secondary_->Start();
  ExpectData(1, write);
}

TEST_F(RestartTest, AcceptLossMergesTheFormerMemberAndTheReplacement) {
  StartCluster();
  const OperationId write = WriteDuringRepair();
  WipeDisks(*primary_);
  HealNetwork();
  for (SimulatedHost* host : cluster_->hosts()) host->Start();
  ExpectGroupToWait();
  ASSERT_OK(AcceptLoss());
  ExpectBothWrites(write);
  ExpectEqualReplicas();
}

TEST_F(RestartTest, UnacknowledgedWriteThatWasReadSurvivesTheOnlyFullCopy) {
  for (const auto& [is_primary_surviving, is_restarted] :
       {std::pair(true, false), {false, false}, {true, true}}) {
    StartCluster();
    StorageHost& survivor = is_primary_surviving ? *primary_ : *secondary_;
    StorageHost& failed_host = is_primary_surviving ? *secondary_ : *primary_;
    // The write reaches only the survivor's disk, and its client never repeats it.
    if (is_primary_surviving) failed_host.Kill();
    failed_host.disks().front().FailNext(DiskOperation::kWrite);
    const OperationId write = Submit(0, MakeWrite());
    RunFor(20ms);
    GetClient(0).Kill();
    failed_host.Kill();
    DropMessages(FetchRequest::kType, /*is_reply=*/false, survivor);
    RunFor(3s);
    if (is_restarted) {
      survivor.Kill();
      survivor.Start();
      RunFor(3s);
    }
    ExpectData(1, write);
    WipeDisks(survivor);
    HealNetwork();
    for (SimulatedHost* host : cluster_->hosts()) host->Start();
    ExpectGroupToWait();
    ASSERT_OK(AcceptLoss());
    ExpectData(1, write);
  }
}

TEST_F(RestartTest, RestartedSurvivorServesCommittedWritesWithoutItsReplacement) {
  for (const bool is_primary_surviving : {true, false}) {
    StartCluster({.storage_host_count = 3});
    StorageHost& survivor = is_primary_surviving ? *primary_ : *secondary_;
    StorageHost& failed_host = is_primary_surviving ? *secondary_ : *primary_;
    RunFor(1s);
    cluster_->network().AddDeliveryFilter([](const Envelope& envelope, Delivery& delivery) {
      delivery.is_dropped |= envelope.type == FetchRequest::kType;
    });
    failed_host.Kill();
    RunFor(3s);
    const OperationId write = Run(0, MakeWrite(kLength)).id;
    // After the second restart, a checkpoint has the committed versions.
    for (int restart = 0; restart < 2; ++restart) {
      RunFor(3s);
      survivor.Kill();
      survivor.Start();
    }
    RunFor(3s);
    ASSERT_EQ(GetGroup().CountSyncedMembers(), 1);
    DropMessages(ReplicateRequest::kType, /*is_reply=*/false,
                 GetMemberHost(cluster_->GetStatus().value().map, 1));
    EXPECT_THAT(
        Run(1, MakeRead(0, 2 * kLength), 5s).runs,
        testing::ElementsAre(DataRun{0, kLength, first_write_}, DataRun{kLength, 2 * kLength, write}));
    HealNetwork();
  }
}

// An expected failure; see journal/bugs/hang40-hung-replacement.md.
TEST_F(RestartTest, KnownIssueReadOfAWriteInDoubtWaitsForTheReplacement) {
  StartCluster({.storage_host_count = 3});
  cluster_->network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
    const bool is_copy = envelope.type == FetchRequest::kType || envelope.type == ReplicateRequest::kType;
    delivery.is_dropped |= is_copy && !secondary_->IsRunning();
  });
  secondary_->Kill();
  Submit(0, MakeWrite());
  RunFor(20ms);
  GetClient(0).Kill();
  RunFor(3s);
  const OperationId read = Submit(1, MakeRead());
  RunFor(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(IsPending(read)), "IsPending");
  secondary_->Start();
  ExpectSuccess(read);
}

// An expected failure; see journal/bugs/wrong23-read-write-vanishes.md.
TEST_F(RestartTest, KnownIssueWriteThatWasReadWithoutAReplacementVanishesWithItsCopy) {
  StartCluster({.storage_host_count = 2});
  secondary_->Kill();
  const OperationId write = Submit(0, MakeWrite());
  RunFor(20ms);
  GetClient(0).Kill();
  RunFor(3s);
  ExpectData(1, write);
  WipeDisks(*primary_);
  for (SimulatedHost* host : cluster_->hosts()) host->Start();
  ExpectGroupToWait();
  ASSERT_OK(AcceptLoss());
  EXPECT_NONFATAL_FAILURE(ExpectData(1, write), "runs");
  cluster_.reset();
}

// Only the failed disk has the write, so the merge restores its first version for the retry.
TEST_F(RestartTest, DefragmentationDuringARepairDoesNotHideARetriedWrite) {
  StartCluster({.storage_host_count = 3, .disk = {.size = 64 * kMiB}});
  const auto write_words = [&](uint64_t first_index, uint64_t count) {
    for (uint64_t index = first_index; index < first_index + count; ++index)
      Run(1, MakeWrite(index * kWordSize, kWordSize));
  };
  write_words(0, 200);
  DropMessages(ReplicateRequest::kType, /*is_reply=*/false, *secondary_);
  const OperationId write = Submit(0, MakeWrite(0, kWordSize));
  RunFor(100ms);
  GetClient(0).SetPaused(true);
  primary_->Kill();
  DropMessages(FetchRequest::kType, /*is_reply=*/false, *secondary_);
  const auto rewrite_count = std::make_shared<int>(0);
  cluster_->network().InterceptOutgoing([rewrite_count](const InterceptedCall& call) {
    if (call.request.type != ReplicateRequest::kType) return;
    *rewrite_count += Decode<ReplicateRequest>(call.request.body).value().record.requests.empty() ? 1 : 0;
  });
  write_words(200, 600);
  RunFor(1s);
  EXPECT_GT(*rewrite_count, 0);
  WipeDisks(*secondary_);
  HealNetwork();
  for (SimulatedHost* host : cluster_->hosts()) host->Start();
  RunFor(5s);
  ASSERT_OK(AcceptLoss());
  GetClient(0).SetPaused(false);
  ExpectSuccess(write);
  EXPECT_THAT(Run(1, MakeRead(0, kWordSize)).runs, testing::ElementsAre(DataRun{0, kWordSize, write}));
}

// Client 0 writes an empty stripe unit, and only the primary gets the write before it fails. The survivor
// seals the object without that unit and is destroyed. The merge then restores the write in the sealed
// object.
class MovedUnitTest : public RestartTest {
 protected:
  static constexpr uint64_t kOffset = 4 * kMinStripeUnit;

  static Operation UseSecondFile(Operation operation) {
    operation.file = 1;
    return operation;
  }

  void SimulateFullServer(const InterceptedCall& call, ServerId server) const {
    if (call.request.type == HeartbeatRequest::kType) {
      HeartbeatRequest heartbeat = Decode<HeartbeatRequest>(call.request.body).value();
      if (heartbeat.server == server) heartbeat.disks.front().free_bytes = 0;
      call.request.body = Encode(heartbeat);
    } else if (call.request.type == WriteRequest::kType &&
               Decode<WriteRequest>(call.request.body).value().target.object.group == group_) {
      call.executor.Post([done = std::exchange(call.done, nullptr)]() mutable {
        done(MakeError(ErrorCode::kNoSpace, "injected"));
      });
    }
  }

  void SetUp() override {
    StartCluster();
    ASSERT_OK(cluster_->CreateFile(1, LayoutPolicy{.stripe_unit = kMinStripeUnit}));
    Run(0, UseSecondFile(MakeWrite()));
    group_ = Decode<WriteRequest>(last_write_request_.body).value().target.object.group;
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    primary_ = &GetMemberHost(map, 0);
    secondary_ = &GetMemberHost(map, 1);
    Run(2, UseSecondFile(MakeRead()));
    DropMessages(ReplicateRequest::kType, /*is_reply=*/false, *secondary_);
    retried_write_ = Submit(0, UseSecondFile(MakeWrite(kOffset, 2 * kLength)));
    RunFor(100ms);
    GetClient(0).SetPaused(true);
    primary_->Kill();
    DropMessages(FetchRequest::kType, /*is_reply=*/false, *secondary_);
    RunFor(2s);
    const ServerId survivor = map.FindDisk(map.FindGroup(group_)->members[1].disk)->server;
    cluster_->network().InterceptOutgoing([this, survivor](const InterceptedCall& call) {
      if (moved_write_ == kNoWrite) SimulateFullServer(call, survivor);
    });
    moved_write_ = Run(1, UseSecondFile(MakeWrite(kOffset))).id;
    RunFor(1s);
    WipeDisks(*secondary_);
    HealNetwork();
    for (SimulatedHost* host : cluster_->hosts()) host->Start();
    RunFor(5s);
    ASSERT_OK(AcceptLoss());
    RunFor(2s);
  }

  OperationId retried_write_ = kNoWrite;
  OperationId moved_write_ = kNoWrite;
};

TEST_F(MovedUnitTest, RetriedWriteFollowsTheMove) {
  GetClient(0).SetPaused(false);
  ExpectSuccess(retried_write_);
  EXPECT_THAT(Run(1, UseSecondFile(MakeRead(kOffset + kLength))).runs,
              testing::ElementsAre(DataRun{kOffset + kLength, kOffset + 2 * kLength, retried_write_}));
}

// OTHER480, expected to fail.
TEST_F(MovedUnitTest, KnownIssueWriteThatIsRetriedAcrossATruncationFails) {
  Run(1, UseSecondFile(MakeTruncation(0)));
  GetClient(0).SetPaused(false);
  const Operation write = cluster_->WaitForOperation(retried_write_);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(write.IsSuccessful()), "IsSuccessful");
  EXPECT_THAT(
      cluster_->ListViolations([](const Error& error) { return error.code == ErrorCode::kOutcomeUnknown; }),
      testing::IsEmpty());
  cluster_.reset();
}

TEST_F(MovedUnitTest, ReadWithTheOldLayoutFollowsTheMove) {
  EXPECT_THAT(Run(2, UseSecondFile(MakeRead(kOffset))).runs,
              testing::ElementsAre(DataRun{kOffset, kOffset + kLength, moved_write_}));
}

// The segment's next layout may give the unit to another group, which depends on the seed.
TEST_F(RestartTest, RetryAfterAMergeIsAcknowledgedIfATruncationRemovedItsSegment) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StartCluster({.storage_host_count = 4}, PlantedBug::kNone, seed);
    Run(0, MakeWrite(kGiB));
    group_ = Decode<WriteRequest>(last_write_request_.body).value().target.object.group;
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    StorageHost& survivor = GetMemberHost(map, 1);
    DropMessages(WriteRequest::kType, /*is_reply=*/true, GetClient(0));
    const OperationId write = Submit(0, MakeWrite(kGiB));
    RunFor(100ms);
    GetClient(0).SetPaused(true);
    GetMemberHost(map, 0).Kill();
    DropMessages(ListObjectsRequest::kType, /*is_reply=*/false, survivor);  // Blocks the backfill.
    Run(1, MakeTruncation(0));
    WipeDisks(survivor);
    HealNetwork();
    for (SimulatedHost* host : cluster_->hosts()) host->Start();
    RunFor(5s);
    ASSERT_OK(AcceptLoss());
    GetClient(0).SetPaused(false);
    ExpectSuccess(write);
    cluster_.reset();
  }
}

TEST_F(RestartTest, AcceptLossContinuesWithoutTheDeadMember) {
  StartCluster();
  EXPECT_ERROR(AcceptLoss(), ErrorCode::kAlreadyExists);
  KillServers();
  StartHostsExcept(*secondary_);
  ExpectGroupToWait();
  ASSERT_OK(AcceptLoss());
  ExpectBothWrites(Run(0, MakeWrite(kLength)).id);
}

TEST_F(RestartTest, AcceptLossDoesNotGiveUpADiskThatFailedAfterTheDecision) {
  StartCluster();
  KillServers();
  StartHostsExcept(*secondary_);
  ExpectGroupToWait();
  const ClusterMap map = cluster_->GetStatus().value().map;
  primary_->Kill();
  RunFor(2s);
  EXPECT_ERROR(cluster_->AcceptLoss(map, group_), ErrorCode::kAlreadyExists);
}

TEST_F(RestartTest, AcceptLossEmptiesGroupWithNoCopy) {
  StartCluster();
  for (StorageHost* host : {primary_, secondary_}) WipeDisks(*host);
  for (SimulatedHost* host : cluster_->hosts()) host->Start();
  RunFor(10s);
  ASSERT_OK(AcceptLoss());
  ExpectData(1, Run(0, MakeWrite()).id);
  ExpectEqualReplicas();
}

TEST_F(RestartTest, TwoOfThreeMembersSufficeDuringAMove) {
  for (size_t dead_index = 0; dead_index < 3; ++dead_index) {
    StartCluster({.storage_host_count = 3});
    const GroupInfo group = GetGroup();
    DropMessages(FetchRequest::kType, /*is_reply=*/false, *primary_);
    const DiskId third_disk{3 - group.members[0].disk.value - group.members[1].disk.value};
    ASSERT_OK(cluster_->MoveMember(group, group.members[0].disk, third_disk));
    RunFor(1s);
    const OperationId write = Run(0, MakeWrite(kLength)).id;
    StorageHost& dead_host = GetMemberHost(cluster_->GetStatus().value().map, dead_index);
    KillServers();
    HealNetwork();
    StartHostsExcept(dead_host);
    ExpectBothWrites(write);
    TearDown();
  }
}

TEST_F(RestartTest, MergeDoesNotBringBackAnUncommittedWriteOfAFormerMember) {
  StartCluster();
  DropMessages(ReplicateRequest::kType, /*is_reply=*/false, *secondary_);
  Submit(0, MakeWrite());
  RunFor(100ms);
  GetClient(0).Kill();
  primary_->Kill();
  DropMessages(FetchRequest::kType, /*is_reply=*/false, *secondary_);
  RunFor(3s);
  ExpectData(1, first_write_);
  KillServers();
  HealNetwork();
  for (SimulatedHost* host : cluster_->hosts()) host->Start();
  ExpectData(1, first_write_);
  ExpectEqualReplicas();
}

}  // namespace
}  // namespace fairfs
