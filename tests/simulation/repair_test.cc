// Every repair ends: with tiny extents, damaged blocks and damaged index pages.
#include <gtest/gtest-spi.h>

#include "replication/group_recovery.h"
#include "replication/peer_messages.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

using testing::ElementsAre;

class RepairTest : public Scenario {
 protected:
  static constexpr uint64_t kBlock = 4 * kKiB;

  // The history checker reports each read that ExpectUnreadable makes.
  void TearDown() override {
    if (!cluster_) return;
    std::vector<std::string> violations = cluster_->ListViolations();
    for (const std::string& read : unreadable_reads_) {
      std::erase_if(violations,
                    [&](const std::string& text) { return text == "the error is not retryable\n  " + read; });
    }
    EXPECT_THAT(violations, testing::IsEmpty());
  }

  // Damages every occurrence of `pattern` on the host's disk.
  static void CorruptPattern(StorageHost& host, std::string_view pattern) {
    MemoryImage& image = host.disks().front().image();
    const Buffer contents = image.Read(0, image.GetSize());
    size_t address = contents.view().find(pattern);
    ASSERT_NE(address, std::string::npos);
    for (; address != std::string::npos; address = contents.view().find(pattern, address + 1)) {
      image.Corrupt(address);
    }
  }

  static void CorruptData(StorageHost& host, OperationId write, uint64_t offset) {
    std::string word(kWordSize, '\0');
    FillWriteData(write, offset, word);
    CorruptPattern(host, word);
  }

  // Leaves the data on the disks only, and no index page in memory.
  void EmptyCaches() {
    for (int restart = 0; restart < 2; ++restart) {
      RunFor(2s);
      RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
      ASSERT_OK(cluster_->WaitUntilSettled());
    }
  }

  void ReplaceDisk(StorageHost& host) {
    WipeDisks(host);
    host.Start();
    ASSERT_OK(cluster_->WaitUntilSettled());
  }

  void ExpectUnreadable(uint64_t offset, uint64_t length) {
    const Operation read = cluster_->WaitForOperation(GetClient(1).Submit(MakeRead(offset, length), 30s));
    ASSERT_TRUE(read.error) << DescribeOperation(read);
    EXPECT_EQ(read.error->code, ErrorCode::kCorrupt) << read.error->message;
    unreadable_reads_.push_back(DescribeOperation(read));
  }

  void ExpectRange(uint64_t offset, uint64_t length, OperationId source) {
    EXPECT_THAT(Run(1, MakeRead(offset, length)).runs, ElementsAre(DataRun{offset, offset + length, source}));
  }

  void ExpectIntactReplicas() {
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    EXPECT_OK(cluster_->ScrubObjects(map));
    EXPECT_OK(cluster_->CheckReplicasAreEqual(map));
  }

  // Writes `count` separate words, `stride` bytes apart, and returns their runs.
  std::vector<DataRun> WriteWords(uint64_t offset, uint64_t count, uint64_t stride) {
    std::vector<DataRun> runs;
    for (; runs.size() < count; offset += stride) {
      runs.push_back({offset, offset + kWordSize, Submit(0, MakeWrite(offset, kWordSize))});
      if (runs.size() % 100 == 0 || runs.size() == count) ExpectSuccess(runs.back().source);
    }
    RunFor(1s);
    return runs;
  }

  // Damages the header of each index page with `extent_count` extents, and the copy in its parity.
  static void CorruptIndexPage(StorageHost& host, uint64_t extent_count = 1) {
    CorruptPattern(host, EncodePageHeader(extent_count));
  }

  static std::string EncodePageHeader(uint64_t extent_count) {
    return Encode(uint64_t{0}) + Encode(kMaxFileSize) + Encode(extent_count);
  }

 private:
  std::vector<std::string> unreadable_reads_;
};

TEST_F(RepairTest, MessagesDoNotGrowWithTheExtentCount) {
  StartCluster({.storage_host_count = 3, .disk = {.size = 64 * kMiB}});
  size_t max_reply_size = 0;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    call.done = [&, done = std::move(call.done)](Result<Message> reply) mutable {
      if (reply) max_reply_size = std::max(max_reply_size, reply->body.size());
      done(std::move(reply));
    };
  });
  const std::vector<DataRun> runs = WriteWords(kLength, 10'000, 2 * kWordSize);
  ReplaceDisk(*primary_);
  ReplaceDisk(*secondary_);
  std::vector<DataRun> read_runs = Run(1, MakeRead(kLength, runs.back().end - kLength)).runs;
  std::erase_if(read_runs, [](const DataRun& run) { return run.source == kNoWrite; });
  EXPECT_EQ(read_runs, runs);
  // Two large plans of one job take turns.
  const OperationId concurrent_read = Submit(1, MakeRead(0, runs.back().end));
  Run(1, MakeRead(0, runs.back().end));
  ExpectSuccess(concurrent_read);
  ExpectIntactReplicas();
  EXPECT_LT(max_reply_size, 160 * kKiB);
}

TEST_F(RepairTest, AdjacentTinyWritesAreMerged) {
  StartCluster({.storage_host_count = 3, .disk = {.size = 64 * kMiB}});
  const std::vector<DataRun> runs = WriteWords(kLength, 5000, kWordSize);
  size_t piece_count = 0;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    if (call.request.type != FetchRequest::kType) return;
    piece_count += Decode<FetchRequest>(call.request.body).value().ranges.size();
  });
  ReplaceDisk(*primary_);
  EXPECT_LT(piece_count, runs.size() / 5);
  EXPECT_EQ(Run(1, MakeRead(kLength, runs.size() * kWordSize)).runs, runs);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, MergingRacesWithWritesReadsTruncationsAndFailovers) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    StartCluster({.storage_host_count = 3, .disk = {.size = 64 * kMiB}}, PlantedBug::kNone, seed);
    Random& random = cluster_->random();
    int rewrite_count = 0;
    cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
      if (call.request.type != ReplicateRequest::kType || call.request.payload.empty()) return;
      rewrite_count += Decode<ReplicateRequest>(call.request.body).value().record.requests.empty() ? 1 : 0;
    });
    for (int round = 0; round < 100; ++round) {
      std::vector<OperationId> ids;
      for (uint32_t count = 0; count < 30; ++count) {
        const uint64_t offset = random.DrawBelow(kLength / 2 / kWordSize) * kWordSize;
        ids.push_back(
            Submit(count % 3, count == 20 ? MakeRead(offset, 4 * kWordSize) : MakeWrite(offset, kWordSize)));
        RunFor(random.DrawDuration(1us, 300us));
      }
      if (round % 25 == 24) ids.push_back(Submit(0, MakeTruncation(kLength * 3 / 8)));
      if (round % 30 == 29) {
        primary_->CutPower();
        primary_->Start();
      }
      for (const OperationId id : ids) ExpectSuccess(id);
      if (round % 30 == 29) primary_ = &GetMemberHost(cluster_->WaitUntilSettled().value().map, 0);
    }
    RunFor(1s);
    ExpectIntactReplicas();
    EXPECT_GT(rewrite_count, 2);
    EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
  }
}

TEST_F(RepairTest, DamagedBlockOfTheOnlyCopyCostsOnlyThatBlock) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite(0, 16 * kBlock)).id;
  EmptyCaches();
  CorruptData(*primary_, write, 5 * kBlock);
  ReplaceDisk(*secondary_);
  ReplaceDisk(*primary_);
  EmptyCaches();
  ExpectRange(0, 5 * kBlock, write);
  ExpectRange(6 * kBlock, 10 * kBlock, write);
  ExpectUnreadable(5 * kBlock, kBlock);
  EXPECT_ERROR(cluster_->ScrubObjects(cluster_->WaitUntilSettled().value().map), ErrorCode::kCorrupt);

  ExpectRange(5 * kBlock, kBlock / 2, Run(0, MakeWrite(5 * kBlock, kBlock / 2)).id);
  ExpectUnreadable(5 * kBlock, kBlock);
  ExpectRange(5 * kBlock, kBlock, Run(0, MakeWrite(5 * kBlock, kBlock)).id);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, CopiesWithDifferentDamagedBlocksRepairEachOther) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite(0, 16 * kBlock)).id;
  EmptyCaches();
  CorruptData(*primary_, write, 2 * kBlock);
  CorruptData(*secondary_, write, 3 * kBlock);
  ExpectRange(0, 16 * kBlock, write);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, ScrubRepairsAllObjectsWithinItsPeriod) {
  // At the scrub's minimum rate, a pass would take twice the period.
  constexpr Duration kPeriod = 8s;
  constexpr uint64_t kWriteLength = 64 * kKiB;
  StartCluster({.storage_host_count = 2, .scrub_period = kPeriod});
  std::map<uint64_t, OperationId> writes;
  for (uint64_t offset = 0; offset < 4 * kMiB; offset += kWriteLength) {
    const OperationId write = Run(0, MakeWrite(offset, kWriteLength)).id;
    if (offset % (4 * kWriteLength) == 0) writes[offset] = write;
  }
  EmptyCaches();
  for (const auto& [offset, write] : writes) CorruptData(*primary_, write, offset);
  RunFor(kPeriod);
  for (const auto& [offset, write] : writes) CorruptData(*secondary_, write, offset);
  for (const auto& [offset, write] : writes) ExpectRange(offset, kWriteLength, write);
}

TEST_F(RepairTest, DamageThatIsOverwrittenDuringTheScrubIsNotReported) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite(0, 16 * kBlock)).id;
  EmptyCaches();
  CorruptData(*primary_, write, 2 * kBlock);
  // The fetch of the good copy arrives after the overwrite.
  const auto overwrite = std::make_shared<OperationId>(kNoWrite);
  cluster_->network().AddDeliveryFilter([this, overwrite](const Envelope& envelope, Delivery& delivery) {
    if (envelope.type != FetchRequest::kType || *overwrite != kNoWrite) return;
    *overwrite = Submit(0, MakeWrite(0, 16 * kBlock));
    delivery.delay = 2s;
  });
  ExpectIntactReplicas();
  ExpectRange(0, 16 * kBlock, *overwrite);
}

TEST_F(RepairTest, ScrubWaitsForAnOverwriteThatOnlyTheOtherCopyHas) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite(0, 16 * kBlock)).id;
  EmptyCaches();
  CorruptData(*secondary_, write, 2 * kBlock);
  const ClusterMap map = cluster_->WaitUntilSettled().value().map;
  cluster_->network().AddDeliveryFilter([](const Envelope& envelope, Delivery& delivery) {
    if (envelope.type == ReplicateRequest::kType && !envelope.is_reply) delivery.delay = 1s;
  });
  const OperationId overwrite = Submit(0, MakeWrite(0, 16 * kBlock));
  RunFor(200ms);
  EXPECT_OK(cluster_->ScrubObjects(map));
  ExpectSuccess(overwrite);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, RepairOnANearlyFullDiskDoesNotBlockOverwrites) {
  constexpr uint64_t kUnit = 64 * kKiB;
  StartCluster({.storage_host_count = 2, .disk = {.size = 16 * kMiB}});
  // Each zone gets some of the first `block_count` blocks, so their plan pins all zones that have data.
  const uint64_t block_count = primary_->reports().at(0).free_bytes * 9 / 10 / (kUnit + kBlock);
  std::vector<DataRun> runs;
  for (uint64_t index = 0; index < block_count; ++index) {
    runs.push_back({index * kBlock, (index + 1) * kBlock, Run(0, MakeWrite(index * kBlock, kBlock)).id});
    Run(0, MakeWrite(kMiB + index * kUnit, kUnit));
  }
  EmptyCaches();
  CorruptData(*primary_, runs.front().source, 0);
  // The overwrites use up the free zones before the good copy arrives.
  const auto overwrites = std::make_shared<std::vector<OperationId>>();
  cluster_->network().AddDeliveryFilter([=, this](const Envelope& envelope, Delivery& delivery) {
    if (envelope.type != FetchRequest::kType || !overwrites->empty()) return;
    for (uint64_t index = 0; index < block_count; ++index)
      overwrites->push_back(Submit(0, MakeWrite(kMiB + index * kUnit, kUnit)));
    delivery.delay = 4s;
  });
  ASSERT_OK(cluster_->ScrubObjects(cluster_->WaitUntilSettled().value().map));
  ASSERT_EQ(overwrites->size(), block_count);
  for (const OperationId overwrite : *overwrites) ExpectSuccess(overwrite, 1s);
  EXPECT_EQ(Run(1, MakeRead(0, block_count * kBlock)).runs, runs);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, FormerMemberRestoresALostBlockBeforeItDeletesItsCopy) {
  StartCluster();
  const OperationId write = Run(0, MakeWrite()).id;
  EmptyCaches();
  CorruptData(*primary_, write, 0);
  secondary_->Kill();
  RunFor(5min);
  ExpectUnreadable(0, kLength);
  secondary_->Start();
  RunFor(5s);
  ExpectData(1, write);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, DamagedBlockInAnIndexPageOfTheOnlyCopyCostsNothing) {
  StartCluster();
  EmptyCaches();
  MemoryImage& image = primary_->disks().front().image();
  const size_t address = image.Read(0, image.GetSize()).view().find(EncodePageHeader(1));
  ASSERT_NE(address, std::string::npos);
  image.Corrupt(address, BlockDevice::kBlockSize - address % BlockDevice::kBlockSize);
  ReplaceDisk(*secondary_);
  ExpectData(1, first_write_);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, DamagedIndexPageOfTheOnlyCopyCostsOnlyThatObject) {
  StartCluster();
  EmptyCaches();
  CorruptIndexPage(*primary_);
  ReplaceDisk(*secondary_);
  ExpectUnreadable(0, kLength);
  ExpectData(1, Run(0, MakeWrite()).id);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, DamagedCopyOfAReturnedDiskDoesNotDisplaceTheRestoredOne) {
  for (const bool is_page_damaged : {false, true}) {
    SCOPED_TRACE(is_page_damaged ? "index page" : "data block");
    StartCluster();
    EmptyCaches();
    secondary_->Kill();
    is_page_damaged ? CorruptIndexPage(*secondary_) : CorruptData(*secondary_, first_write_, 0);
    RunFor(1min);
    secondary_->Start();
    RunFor(30s);
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    ASSERT_EQ(&GetMemberHost(map, 1), secondary_);
    WipeDisks(*primary_);
    ExpectData(1, first_write_);
  }
}

TEST_F(RepairTest, ReturningDiskRestoresAnObjectWhoseIndexPageWasLost) {
  // The disk returns at each stage of the replacement.
  for (const uint32_t host_count : {3, 4}) {
    for (const Duration outage : {600ms, 800ms, 1000ms, 1200ms, 1500ms, 2000ms, 3000ms, 300'000ms}) {
      SCOPED_TRACE(fmt::format("{} hosts, outage of {} s", host_count, ConvertToSeconds(outage)));
      StartCluster({.storage_host_count = host_count});
      const OperationId write = Run(0, MakeWrite(2 * kLength)).id;
      EmptyCaches();
      CorruptIndexPage(*primary_, 2);
      secondary_->Kill();
      RunFor(outage);
      secondary_->Start();
      RunFor(10s);
      EXPECT_THAT(Run(1, MakeRead(0, 3 * kLength)).runs,
                  ElementsAre(DataRun{0, kLength, first_write_}, DataRun{kLength, 2 * kLength},
                              DataRun{2 * kLength, 3 * kLength, write}));
      // After a short outage, nothing may have loaded the damaged page. A listing does, and repairs nothing.
      if (outage < 300s) {
        const ClusterMap map = cluster_->WaitUntilSettled().value().map;
        const GroupInfo& group = *map.FindGroup(group_);
        const DiskInfo& disk = *map.FindDisk(group.members.front().disk);
        const ObjectId object = Decode<WriteRequest>(last_write_request_.body).value().target.object;
        ASSERT_OK(
            cluster_->CallServer(disk.address, ListExtentsRequest{{disk.id, group.id, group.epoch}, object}));
        RunFor(1s);
      }
      ExpectIntactReplicas();
      EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
    }
  }
}

TEST_F(RepairTest, WriteThatFindsADamagedIndexPageDoesNotStopTheBackfill) {
  StartCluster();
  EmptyCaches();
  CorruptIndexPage(*primary_);
  cluster_->network().AddDeliveryFilter(
      [end = cluster_->scheduler().GetTime() + 5s, this](const Envelope& envelope, Delivery& delivery) {
        delivery.is_dropped |=
            envelope.type == ListObjectsRequest::kType && cluster_->scheduler().GetTime() < end;
      });
  WipeDisks(*secondary_);
  secondary_->Start();
  RunFor(3s);
  const OperationId write = Submit(0, MakeWrite(0, kBlock));
  ExpectRange(0, kBlock, ExpectSuccess(write).id);
  ExpectUnreadable(kBlock, kBlock);
}

TEST_F(RepairTest, MergePassesOnADeletionThatOneMemberLacks) {
  for (const size_t member_index : {0, 1}) {
    StartCluster();
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    const DiskInfo& disk = *map.FindDisk(map.FindGroup(group_)->members[member_index].disk);
    const FileId file = Decode<WriteRequest>(last_write_request_.body).value().target.object.file;
    ASSERT_OK(cluster_->CallServer(disk.address, DeleteFilesRequest{disk.id, {file}, map.GetIdentity()}));
    RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
    RunFor(10s);
    ExpectIntactReplicas();
  }
}

TEST_F(RepairTest, BackfillKeepsTheDisksStreaming) {
  constexpr uint64_t kSize = 128 * kMiB;
  StartCluster({.storage_host_count = 2, .disk = {.size = 256 * kMiB, .is_modelled = true}});
  for (uint64_t offset = 0; offset < kSize; offset += 64 * kKiB) {
    const OperationId write = Submit(0, MakeWrite(offset, 64 * kKiB));
    if (offset % kMiB == 0) ExpectSuccess(write);
  }
  RunFor(2s);
  std::vector<TimePoint> fetch_times;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    if (call.request.type == FetchRequest::kType) fetch_times.push_back(cluster_->scheduler().GetTime());
  });
  ReplaceDisk(*secondary_);
  EXPECT_LT(fetch_times.size(), kSize / kMiB * 5 / 4);
  // In virtual time, the reference disk transfers this size in 1 s.
  EXPECT_LT(fetch_times.back() - fetch_times.front(), 1300ms);
}

TEST_F(RepairTest, OverwriteOfALostPageDuringAFailoverIsKept) {
  StartCluster();
  EmptyCaches();
  CorruptIndexPage(*primary_);
  secondary_->Kill();
  const OperationId write = Run(0, MakeWrite()).id;
  ExpectData(1, write);
  secondary_->Start();
  RunFor(10s);
  ExpectData(1, write);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, TruncationOfALostPageDuringAFailoverIsKept) {
  StartCluster();
  EmptyCaches();
  CorruptIndexPage(*primary_);
  secondary_->Kill();
  Run(0, MakeTruncation(0));
  RunFor(30s);
  secondary_->Start();
  RunFor(10s);
  const OperationId write = Run(0, MakeWrite(kLength - kWordSize, kWordSize)).id;
  EXPECT_THAT(Run(1, MakeRead()).runs,
              ElementsAre(DataRun{0, kLength - kWordSize}, DataRun{kLength - kWordSize, kLength, write}));
}

TEST_F(RepairTest, DrainOfADiskWithALostPageCopiesFromTheIntactMember) {
  StartCluster();
  EmptyCaches();
  CorruptIndexPage(*primary_);
  const ClusterMap map = cluster_->WaitUntilSettled().value().map;
  bool has_listed_object = false;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    has_listed_object |= call.request.type == ListExtentsRequest::kType;
  });
  ASSERT_OK(cluster_->SetDiskMode(map.FindGroup(group_)->members.front().disk, DiskMode::kDraining));
  // The append starts after the pass of the backfill, and before the leader has learned of the damage.
  ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return has_listed_object; }, 10s));
  RunFor(100ms);
  const OperationId append = Run(0, MakeWrite(kLength)).id;
  RunFor(10s);
  ReplaceDisk(*secondary_);
  ExpectData(1, first_write_);
  ExpectRange(kLength, kLength, append);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, ReturningDiskRestoresALostPageDespiteAnAppend) {
  // The disk returns before and after the replacement has copied the lost piece.
  for (const Duration outage : {3s, 60s}) {
    SCOPED_TRACE(fmt::format("outage of {} s", ConvertToSeconds(outage)));
    StartCluster();
    EmptyCaches();
    CorruptIndexPage(*primary_);
    secondary_->Kill();
    RunFor(outage);
    // The append reaches the disk before its backfill has compared the object.
    DropMessages(ListObjectsRequest::kType, /*is_reply=*/true, *secondary_);
    secondary_->Start();
    RunFor(2s);
    const OperationId append = Submit(0, MakeWrite(kLength));
    RunFor(2s);
    HealNetwork();
    ExpectSuccess(append);
    RunFor(10s);
    ExpectData(1, first_write_);
    ExpectRange(kLength, kLength, append);
    ExpectIntactReplicas();
    EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
  }
}

TEST_F(RepairTest, MembersWithDifferentLostPagesRepairEachOther) {
  // On these disks both files are in one group.
  StartCluster({.storage_host_count = 2, .disk = {.size = 64 * kMiB}});
  ASSERT_OK(cluster_->CreateFile(1));
  const auto in_second_file = [](Operation operation) {
    operation.file = 1;
    return operation;
  };
  const OperationId second_write = Run(0, in_second_file(MakeWrite())).id;
  Run(0, in_second_file(MakeWrite(2 * kLength)));
  EmptyCaches();
  CorruptIndexPage(*primary_, 2);
  CorruptIndexPage(*secondary_, 1);
  // The primary applies the first append, which the secondary cannot.
  const OperationId first_append = Submit(0, MakeWrite(kLength));
  const OperationId second_append = Submit(2, in_second_file(MakeWrite(kLength)));
  ExpectSuccess(first_append);
  ExpectSuccess(second_append);
  ExpectData(1, first_write_);
  EXPECT_THAT(Run(1, in_second_file(MakeRead(0, 2 * kLength))).runs,
              ElementsAre(DataRun{0, kLength, second_write}, DataRun{kLength, 2 * kLength, second_append}));
  ExpectIntactReplicas();
}

TEST_F(RepairTest, PrimaryThatCrashesAfterAnAppendRestoresALostPage) {
  // The primary returns before and after a replacement has copied the lost piece.
  for (const uint32_t host_count : {2, 4}) {
    for (const Duration outage : {3s, 25s}) {
      SCOPED_TRACE(fmt::format("{} hosts, outage of {} s", host_count, ConvertToSeconds(outage)));
      StartCluster({.storage_host_count = host_count});
      EmptyCaches();
      CorruptIndexPage(*secondary_);
      DropMessages(HeartbeatRequest::kType, /*is_reply=*/false, *cluster_->FindLeader());
      const OperationId append = Submit(0, MakeWrite(kLength));
      RunFor(100ms);
      primary_->Kill();
      HealNetwork();
      RunFor(outage);
      primary_->Start();
      RunFor(10s);
      ExpectRange(0, kLength, first_write_);
      ExpectSuccess(append);
      ExpectRange(kLength, kLength, append);
      ExpectIntactReplicas();
      EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
    }
  }
}

TEST_F(RepairTest, LostPageIsMergedFromTheFormerMemberAndTheReplacement) {
  for (const Duration outage : {0s, 60s}) {
    for (const bool is_first_epoch : {true, false}) {
      SCOPED_TRACE(
          fmt::format("outage of {} s, is_first_epoch {}", ConvertToSeconds(outage), is_first_epoch));
      StartCluster();
      if (!is_first_epoch) EmptyCaches();
      RunFor(1s);
      secondary_->Kill();
      DropMessages(ListExtentsRequest::kType, /*is_reply=*/false, *primary_);
      RunFor(3s);
      // Only the former member has the first write, and only the replacement has this one.
      const OperationId write = Run(0, MakeWrite(2 * kLength)).id;
      for (int restart = 0; restart < 2; ++restart) {
        RunFor(2s);
        primary_->Kill();
        if (restart == 1) CorruptIndexPage(*primary_, 2);
        primary_->Start();
      }
      RunFor(2s);
      if (outage == 0s) secondary_->Start();
      RunFor(2s);
      HealNetwork();
      RunFor(outage);
      ExpectRange(2 * kLength, kLength, write);
      secondary_->Start();
      RunFor(10s);
      EXPECT_THAT(Run(1, MakeRead(0, 3 * kLength)).runs,
                  ElementsAre(DataRun{0, kLength, first_write_}, DataRun{kLength, 2 * kLength},
                              DataRun{2 * kLength, 3 * kLength, write}));
      ExpectIntactReplicas();
      EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
    }
  }
}

// The write gets its version before the failover, and commits after it.
// The repair keeps the primary's uncommitted write, in its own copy or in that of a replacement.
TEST_F(RepairTest, WriteThatSurvivesALostPageIsNotAppliedAgain) {
  for (const uint32_t host_count : {2, 4}) {
    for (const Duration outage : {3s, 20s}) {
      SCOPED_TRACE(fmt::format("{} hosts, outage of {} s", host_count, ConvertToSeconds(outage)));
      StartCluster({.storage_host_count = host_count});
      EmptyCaches();
      CorruptIndexPage(*secondary_);
      DropMessages(HeartbeatRequest::kType, /*is_reply=*/false, *cluster_->FindLeader());
      const OperationId retried_write = Submit(0, MakeWrite());
      RunFor(100ms);
      primary_->Kill();
      const auto isolate_only_writer = [&] {
        HealNetwork();
        CutLinks(GetClient(0), [](const SimulatedHost& host) { return host.name().starts_with("storage"); });
      };
      isolate_only_writer();
      DropMessages(ListExtentsRequest::kType, /*is_reply=*/false, *secondary_);
      RunFor(outage);
      primary_->Start();
      RunFor(2s);
      isolate_only_writer();
      if (host_count == 4 && outage == 20s)  // Only the replacement finishes its backfill.
        DropMessages(ListObjectsRequest::kType, /*is_reply=*/true, *primary_);
      RunFor(10s);
      ExpectData(1, retried_write);
      const OperationId later_write = Run(1, MakeWrite()).id;
      ASSERT_TRUE(IsPending(retried_write));
      HealNetwork();
      ExpectSuccess(retried_write);
      ExpectData(1, later_write);
      ExpectIntactReplicas();
      EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
    }
  }
}

class RetriedWriteTest : public RepairTest {
 protected:
  OperationId StartWriteDuringFailover() {
    StartCluster();
    EmptyCaches();
    RunFor(1s);
    secondary_->Kill();
    DropMessages(ListExtentsRequest::kType, /*is_reply=*/false, *primary_);
    return Submit(0, MakeWrite(2 * kLength));
  }

  void RestartWithLostPage(uint64_t extent_count) {
    for (int restart = 0; restart < 2; ++restart) {
      RunFor(2s);
      primary_->Kill();
      if (restart == 1) CorruptIndexPage(*primary_, extent_count);
      primary_->Start();
    }
    RunFor(2s);
  }

  // The former member returns `outage` after the backfill has met the lost page.
  void LosePage(Duration outage, uint64_t extent_count) {
    RestartWithLostPage(extent_count);
    if (outage == 0s) secondary_->Start();
    RunFor(2s);
    HealNetwork();
    RunFor(outage);
    secondary_->Start();
    RunFor(10s);
    ExpectRange(0, kLength, first_write_);
  }
};

TEST_F(RepairTest, WriteThatAFormerMemberRestoresIsNotAppliedAgain) {
  StartCluster();
  EmptyCaches();
  RunFor(1s);
  CorruptIndexPage(*secondary_);
  DropMessages(ReplicateRequest::kType, /*is_reply=*/false, *secondary_);
  const OperationId retried_write = Submit(0, MakeWrite());
  RunFor(100ms);
  primary_->Kill();
  HealNetwork();
  CutLinks(GetClient(0), [](const SimulatedHost& host) { return host.name().starts_with("storage"); });
  RunFor(30s);
  primary_->Start();
  RunFor(10s);
  ExpectData(1, retried_write);
  const OperationId later_write = Run(1, MakeWrite()).id;
  ASSERT_TRUE(IsPending(retried_write));
  HealNetwork();
  ExpectSuccess(retried_write);
  ExpectData(1, later_write);
  ExpectIntactReplicas();
}

TEST_F(RetriedWriteTest, SurvivesALostPage) {
  for (const Duration outage : {0s, 60s}) {
    SCOPED_TRACE(fmt::format("outage of {} s", ConvertToSeconds(outage)));
    const OperationId write = StartWriteDuringFailover();
    ExpectSuccess(write);
    LosePage(outage, /*extent_count=*/2);
    ExpectRange(2 * kLength, kLength, write);
    ExpectIntactReplicas();
    TearDown();
  }
}

TEST_F(RetriedWriteTest, SurvivesALostPageAfterARestartOfTheReplacement) {
  const OperationId write = StartWriteDuringFailover();
  ExpectSuccess(write);
  StorageHost& replacement = GetMemberHost(cluster_->GetStatus().value().map, 1);
  // After the second restart, its records are in a checkpoint.
  for (int restart = 0; restart < 2; ++restart) {
    replacement.Kill();
    replacement.Start();
    RunFor(2s);
  }
  LosePage(60s, /*extent_count=*/2);
  ExpectRange(2 * kLength, kLength, write);
  ExpectIntactReplicas();
}

// The replacement has only the first write, and must not keep it instead of the second.
TEST_F(RetriedWriteTest, FormerMemberRestoresTheWriteThatOverwroteIt) {
  StartCluster();
  EmptyCaches();
  ExpectData(0, first_write_);
  first_write_ = Run(0, MakeWrite()).id;  // The client learns the clock of the restarted primary.
  DropMessages(WriteRequest::kType, /*is_reply=*/true, GetClient(0));
  const OperationId retried_write = Submit(0, MakeWrite(2 * kLength));
  RunFor(100ms);
  GetClient(0).SetPaused(true);
  ExpectRange(2 * kLength, kLength, retried_write);
  const OperationId write = Run(1, MakeWrite(2 * kLength)).id;
  RunFor(1s);
  secondary_->Kill();
  DropMessages(ListExtentsRequest::kType, /*is_reply=*/false, *primary_);
  RunFor(2s);
  GetClient(0).SetPaused(false);
  ExpectSuccess(retried_write);
  Run(1, MakeWrite(4 * kLength));  // The former member no longer has the digest of the page.
  LosePage(60s, /*extent_count=*/3);
  ExpectRange(2 * kLength, kLength, write);
  ExpectIntactReplicas();
}

// The former member has neither write.
TEST_F(RetriedWriteTest, OverwriteDuringTheFailoverSurvivesALostPage) {
  for (const bool is_overwrite_retried : {true, false}) {
    SCOPED_TRACE(fmt::format("is_overwrite_retried = {}", is_overwrite_retried));
    const OperationId retried_write = StartWriteDuringFailover();
    RunFor(50ms);
    const OperationId overwrite = Submit(1, MakeWrite(2 * kLength));
    RunFor(50ms);
    if (!is_overwrite_retried) GetClient(1).Kill();
    ExpectSuccess(retried_write);
    if (is_overwrite_retried) ExpectSuccess(overwrite);
    GetClient(1).Start();
    LosePage(60s, /*extent_count=*/2);
    ExpectRange(2 * kLength, kLength, overwrite);
    ExpectIntactReplicas();
    TearDown();
  }
}

TEST_F(RetriedWriteTest, FormerMemberRestoresALostPageIfTheReplacementHasAnOldCopy) {
  StartCluster({.storage_host_count = 3});
  EmptyCaches();
  RunFor(1s);
  StorageHost& replacement = *secondary_;
  replacement.Kill();
  RunFor(30s);
  ASSERT_EQ(cluster_->GetStatus().value().map.groups.at(0).CountSyncedMembers(), 2);
  secondary_ = &GetMemberHost(cluster_->GetStatus().value().map, 1);
  first_write_ = Run(0, MakeWrite()).id;
  RunFor(1s);
  secondary_->Kill();
  DropMessages(ListExtentsRequest::kType, /*is_reply=*/false, *primary_);
  RunFor(3s);
  replacement.Start();
  // The former member no longer has the digest of the page.
  const OperationId write = Run(1, MakeWrite(2 * kLength)).id;
  LosePage(60s, /*extent_count=*/2);
  ExpectRange(2 * kLength, kLength, write);
  ExpectIntactReplicas();
}

class RewrittenCopyTest : public RetriedWriteTest {
 protected:
  // Only the primary applies `uncommitted`. It later returns as the replacement, and must undo that. Returns
  // a write that only it has after the other member has lost its page.
  OperationId LosePageDuringRewrite(const Operation& uncommitted) {
    StartCluster({.storage_host_count = 3});
    EmptyCaches();
    RunFor(1s);
    DropMessages(ReplicateRequest::kType, /*is_reply=*/false, *secondary_);
    Submit(2, uncommitted);
    RunFor(100ms);
    GetClient(2).Kill();
    StorageHost& replacement = *primary_;
    replacement.Kill();
    HealNetwork();
    // The leader would repeat a truncation.
    cluster_->network().AddDeliveryFilter(
        [this, end = cluster_->scheduler().GetTime() + 70s](const Envelope& envelope, Delivery& delivery) {
          delivery.is_dropped |=
              envelope.type == TruncateObjectsRequest::kType && cluster_->scheduler().GetTime() < end;
        });
    RunFor(30s);
    const ClusterMap map = cluster_->GetStatus().value().map;
    EXPECT_EQ(map.groups.at(0).CountSyncedMembers(), 2);
    primary_ = &GetMemberHost(map, 0);
    secondary_ = &GetMemberHost(map, 1);
    secondary_->Kill();
    DropMessages(FetchRequest::kType, /*is_reply=*/false, *primary_);
    RunFor(3s);
    replacement.Start();
    const OperationId write = Run(1, MakeWrite(2 * kLength)).id;
    RunFor(20s);  // The backfill starts after 15 s.
    const ClusterMap later_map = cluster_->GetStatus().value().map;
    const GroupInfo& group = *later_map.FindGroup(group_);
    const DiskInfo& disk = later_map.disks[group.members.front().disk.value];
    const ObjectId object = cluster_->ListObjects(later_map, group, disk.id).value().at(0).object;
    const ListExtentsRequest listing{{disk.id, group.id, group.epoch}, object};
    RestartWithLostPage(cluster_->CallServer(disk.address, listing).value().extents.size());
    HealNetwork();
    RunFor(60s);
    secondary_->Start();
    RunFor(10s);
    return write;
  }
};

TEST_F(RewrittenCopyTest, ReplacementThatDiscardsAWriteKeepsTheLaterOnes) {
  const OperationId write = LosePageDuringRewrite(MakeWrite());
  ExpectRange(0, kLength, first_write_);
  ExpectRange(2 * kLength, kLength, write);
  ExpectIntactReplicas();
}

// LOSS720, expected to fail.
TEST_F(RewrittenCopyTest, KnownIssueReplacementThatUndoesATruncationLosesTheLaterWrites) {
  const OperationId write = LosePageDuringRewrite(MakeTruncation(3 * kLength));
  const Operation read = cluster_->WaitForOperation(Submit(1, MakeRead(2 * kLength)), 60s);
  const std::vector<DataRun> expected{{2 * kLength, kLength, write}};
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read.runs == expected), "expected");
  cluster_.reset();  // The history checker reports the same error.
}

// Only the former member has the first write, and only the first replacement the second.
TEST_F(RetriedWriteTest, RepairOfALostPageWaitsForAFailedReplacement) {
  for (const bool is_replacement_first : {true, false}) {
    SCOPED_TRACE(fmt::format("is_replacement_first = {}", is_replacement_first));
    const OperationId write = StartWriteDuringFailover();
    ExpectSuccess(write);
    StorageHost& replacement = GetMemberHost(cluster_->GetStatus().value().map, 1);
    replacement.Kill();
    RestartWithLostPage(/*extent_count=*/2);
    HealNetwork();
    RunFor(60s);
    (is_replacement_first ? replacement : *secondary_).Start();
    RunFor(30s);
    (is_replacement_first ? *secondary_ : replacement).Start();
    RunFor(10s);
    ExpectRange(0, kLength, first_write_);
    ExpectRange(2 * kLength, kLength, write);
    ExpectIntactReplicas();
    TearDown();
  }
}

TEST_F(RetriedWriteTest, DrainOfTheFailedDisksEndsTheWaitForALostPage) {
  ExpectSuccess(StartWriteDuringFailover());
  GetMemberHost(cluster_->GetStatus().value().map, 1).Kill();
  RestartWithLostPage(/*extent_count=*/2);
  HealNetwork();
  RunFor(30s);
  const ClusterMap map = cluster_->GetStatus().value().map;
  ASSERT_EQ(map.FindGroup(group_)->CountSyncedMembers(), 1);
  for (const DiskId disk : ListOfflineHolders(map.disks, *map.FindGroup(group_)))
    ASSERT_OK(cluster_->SetDiskMode(disk, DiskMode::kDraining));
  RunFor(30s);
  EXPECT_EQ(cluster_->GetStatus().value().map.FindGroup(group_)->CountSyncedMembers(), 2);
  ExpectUnreadable(0, kLength);
}

TEST_F(RepairTest, OldImageDoesNotRestoreALostPage) {
  for (const Duration outage : {3s, 60s}) {
    SCOPED_TRACE(fmt::format("outage of {} s", ConvertToSeconds(outage)));
    StartCluster();
    EmptyCaches();
    RunFor(1s);
    const MemoryImage old_image = secondary_->disks().front().image();
    Run(0, MakeWrite(2 * kLength));
    RunFor(1s);
    secondary_->Kill();
    DropMessages(ListExtentsRequest::kType, /*is_reply=*/false, *primary_);
    for (int restart = 0; restart < 2; ++restart) {
      RunFor(3s);
      primary_->Kill();
      if (restart == 1) CorruptIndexPage(*primary_, 2);
      primary_->Start();
    }
    HealNetwork();
    RunFor(outage);
    secondary_->disks().front().ReplaceImage(old_image);
    secondary_->Start();
    RunFor(10s);
    ExpectUnreadable(2 * kLength, kLength);
  }
}

TEST_F(RepairTest, PrimaryThatCrashesDuringTheSecondarysPageRetriesKeepsItsCopy) {
  StartCluster({.storage_host_count = 2});
  EmptyCaches();
  MemoryImage& image = secondary_->disks().front().image();
  secondary_->disks().front().SetFailingReads([&image](uint64_t offset, uint64_t length) {
    return image.Read(offset, length).view().find(EncodePageHeader(1)) != std::string_view::npos;
  });
  const OperationId append = Submit(0, MakeWrite(kLength));
  RunFor(5s);
  primary_->Kill();
  RunFor(3s);
  primary_->Start();
  RunFor(10s);
  secondary_->disks().front().SetFailingReads(nullptr);
  ExpectSuccess(append);
  ExpectRange(0, kLength, first_write_);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, MembersRepairDifferentPagesThatTheReplayFindsLost) {
  // On these disks both files are in one group.
  StartCluster({.storage_host_count = 2, .disk = {.size = 64 * kMiB}});
  ASSERT_OK(cluster_->CreateFile(1));
  const auto in_second_file = [](Operation operation) {
    operation.file = 1;
    return operation;
  };
  const OperationId second_write = Run(0, in_second_file(MakeWrite())).id;
  Run(0, in_second_file(MakeWrite(2 * kLength)));
  EmptyCaches();
  Run(0, MakeWrite(kLength));
  Run(0, in_second_file(MakeWrite(kLength)));
  CorruptIndexPage(*primary_, 2);
  CorruptIndexPage(*secondary_, 1);
  RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
  RunFor(10s);
  ExpectRange(0, kLength, first_write_);
  EXPECT_THAT(Run(1, in_second_file(MakeRead())).runs, ElementsAre(DataRun{0, kLength, second_write}));
  ExpectIntactReplicas();
}

TEST_F(RepairTest, MutualRepairOfLostPagesSurvivesASecondRestart) {
  for (const int restarted_hosts : {1, 2, 3}) {
    SCOPED_TRACE(fmt::format("restarted_hosts {}", restarted_hosts));
    StartCluster({.storage_host_count = 2, .disk = {.size = 64 * kMiB}});
    ASSERT_OK(cluster_->CreateFile(1));
    const auto in_second_file = [](Operation operation) {
      operation.file = 1;
      return operation;
    };
    const OperationId second_write = Run(0, in_second_file(MakeWrite())).id;
    Run(0, in_second_file(MakeWrite(2 * kLength)));
    EmptyCaches();
    Run(0, MakeWrite(kLength));
    Run(0, in_second_file(MakeWrite(kLength)));
    CorruptIndexPage(*primary_, 2);
    CorruptIndexPage(*secondary_, 1);
    // The backfill drops the damaged object, and cannot copy it.
    cluster_->network().AddDeliveryFilter([end = cluster_->scheduler().GetTime() + 15s, this](
                                              const Envelope& envelope, Delivery& delivery) {
      delivery.is_dropped |= envelope.type == FetchRequest::kType && cluster_->scheduler().GetTime() < end;
    });
    RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
    RunFor(5s);
    // After the second restart, the removal is in a checkpoint.
    for (int restart = 0; restart < 2; ++restart) {
      if ((restarted_hosts & 1) != 0) primary_->Kill();
      if ((restarted_hosts & 2) != 0) secondary_->Kill();
      RunFor(2s);
      primary_->Start();
      secondary_->Start();
      RunFor(3s);
    }
    RunFor(60s);
    ExpectRange(0, kLength, first_write_);
    EXPECT_THAT(Run(1, in_second_file(MakeRead())).runs, ElementsAre(DataRun{0, kLength, second_write}));
    ExpectIntactReplicas();
    EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
  }
}

TEST_F(RepairTest, BlockThatTheSourceCouldNotReadIsFetchedLater) {
  StartCluster();
  EmptyCaches();
  std::string word(kWordSize, '\0');
  FillWriteData(first_write_, 0, word);
  MemoryImage& image = primary_->disks().front().image();
  const size_t address = image.Read(0, image.GetSize()).view().find(word);
  primary_->disks().front().SetFailingReads(
      [address](uint64_t offset, uint64_t length) { return offset <= address && address < offset + length; });
  ReplaceDisk(*secondary_);
  primary_->disks().front().SetFailingReads(nullptr);
  RunFor(10s);
  ReplaceDisk(*primary_);
  ExpectData(1, first_write_);
}

TEST_F(RepairTest, SecondaryThatRetriesAPageDoesNotDelayReads) {
  StartCluster({.storage_host_count = 2});
  EmptyCaches();
  MemoryImage& image = secondary_->disks().front().image();
  secondary_->disks().front().SetFailingReads([&image](uint64_t offset, uint64_t length) {
    return image.Read(offset, length).view().find(EncodePageHeader(1)) != std::string_view::npos;
  });
  const OperationId append = Submit(0, MakeWrite(kLength));
  RunFor(2s);
  Run(1, MakeRead(), 3s);
  secondary_->disks().front().SetFailingReads(nullptr);
  ExpectSuccess(append);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, RepeatedFetchGetsTheResultOfTheRunningOne) {
  int fetch_count = 0;
  int result_count = 0;
  StartCluster({.storage_host_count = 2, .disk = {.is_modelled = true}});
  EmptyCaches();
  // The source's read takes longer than the first timeout of a fetch.
  cluster_->network().InterceptIncoming([&](const InterceptedCall& call) {
    if (call.request.type != FetchRequest::kType) return;
    primary_->disks().front().SetSlowFactor(++fetch_count == 1 ? 3000 : 1);
    call.done = [&, done = std::move(call.done)](Result<Message> reply) mutable {
      result_count += reply ? 1 : 0;
      done(std::move(reply));
    };
  });
  ReplaceDisk(*secondary_);
  RunFor(1s);
  EXPECT_EQ(fetch_count, 2);
  EXPECT_EQ(result_count, 1);
  ExpectIntactReplicas();
}

TEST_F(RepairTest, PageThatBothMembersHaveLostCostsOnlyItsOldData) {
  StartCluster();
  EmptyCaches();
  CorruptIndexPage(*primary_);
  CorruptIndexPage(*secondary_);
  const OperationId append = Run(0, MakeWrite(kLength)).id;
  ExpectRange(kLength, kLength, append);
  ExpectUnreadable(0, kLength);
}

}  // namespace
}  // namespace fairfs
