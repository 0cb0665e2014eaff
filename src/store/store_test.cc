// Space management, expiry and the cost of background work.
#include <set>

#include "store/store_harness.h"

namespace fairfs {
namespace {

constexpr uint64_t kPieceSize = 64 * kKiB;
constexpr GroupId kGroup{1};

class StoreTest : public testing::Test, protected StoreHarness {
 protected:
  StoreTest() : StoreHarness(64 * kMiB) {}

  // Writes piece `index` of a file with objects of 1 MiB, and commits after every 16 pieces.
  Result<void> WritePiece(uint64_t file, uint64_t index, uint64_t size = kPieceSize) {
    const Extent extent{index * size, size, {Epoch{1}, ++sequence_}};
    TestWrite write =
        MakeTestWrite({kGroup, FileId{file}, static_cast<uint32_t>(extent.offset / kMiB)}, {extent});
    write.record.requests = {{{ClientId{1}, sequence_, sequence_}, extent.version}};
    if (sequence_ % 16 == 0) return Append(std::move(write.record), write.payload);
    return StartAppend(std::move(write.record), write.payload,
                       [](const Result<void>& result) { EXPECT_OK(result); });
  }

  void WriteFile(uint64_t file, uint64_t piece_count, uint64_t size = kPieceSize) {
    for (uint64_t index = 0; index < piece_count; ++index) ASSERT_OK(WritePiece(file, index, size));
    ASSERT_OK(Append(RequestsRecord{kGroup}));
  }

  // Returns the number of pieces that fitted.
  uint64_t FillDisk(uint64_t file, uint64_t size) {
    uint64_t count = 0;
    Result<void> result;
    while ((result = WritePiece(file, count, size))) ++count;
    EXPECT_ERROR(result, ErrorCode::kNoSpace);
    return count;
  }

  uint64_t VerifyAllObjects() {
    uint64_t data_bytes = 0;
    for (const ObjectSummary& summary : store->ListObjects({kGroup}, SIZE_MAX)) {
      EXPECT_OK(VerifyPlan(PlanRead(summary.object)));
      data_bytes += summary.data_bytes;
    }
    return data_bytes;
  }

  uint64_t sequence_ = 0;
};

TEST_F(StoreTest, RecordIsInvisibleUntilDurable) {
  ASSERT_OK(Open());
  const uint64_t durable_sequence = store->GetDurableSequence();
  TestWrite write = MakeTestWrite({kGroup, FileId{1}}, {{0, 10'000, {Epoch{1}, 1}}});
  bool is_done = false;
  store->Append(write.record, write.payload,
                [&](const Result<void>& result) { is_done = result.has_value(); });

  EXPECT_EQ(store->WriteSlice(kMiB, /*is_last=*/false, [] {}).length, 8192);
  EXPECT_EQ(store->WriteSlice(kMiB, /*is_last=*/false, [] { ADD_FAILURE(); }).length, 0);
  store->Flush([] {});
  executor.RunFor(1ms);
  EXPECT_FALSE(is_done || store->FindObject(write.record.object));
  EXPECT_EQ(store->GetDurableSequence(), durable_sequence);

  EXPECT_EQ(store->WriteSlice(kMiB, /*is_last=*/true, [] {}).length, 4096);
  store->Flush([] {});
  EXPECT_EQ(store->GetUnflushedBytes(), 0);
  executor.RunFor(1ms);
  EXPECT_TRUE(is_done && store->FindObject(write.record.object));
  EXPECT_GT(store->GetDurableSequence(), durable_sequence);
}

TEST_F(StoreTest, InvalidRecordsAndOptionsAreRefused) {
  options.zone_size = 100'000;
  EXPECT_ERROR(Open(), ErrorCode::kInvalidArgument);
  options.zone_size = 0;
  ASSERT_OK(Open());
  TestWrite write = MakeTestWrite({kGroup, FileId{1}}, {{0, 10'000, {Epoch{1}, 1}}});
  EXPECT_ERROR(Append(write.record, write.payload.Slice(0, 9999)), ErrorCode::kInvalidArgument);
  write.record.pieces[0].checksums.pop_back();
  EXPECT_ERROR(Append(write.record, write.payload), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(Write({kGroup, FileId{1}}, {kMaxFileSize, 1, {Epoch{1}, 1}}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(Write({kGroup, FileId{1}}, {0, kMaxStripeUnit + 1, {Epoch{1}, 1}}),
               ErrorCode::kInvalidArgument);
  EXPECT_OK(Write({kGroup, FileId{1}}, {0, kMaxStripeUnit, {Epoch{1}, 1}}));
}

TEST_F(StoreTest, DeletionFreesZonesWithoutCleaning) {
  ASSERT_OK(Open());
  const StoreUsage empty = store->GetUsage();
  for (uint64_t file = 1; file <= 5; ++file) {
    WriteFile(file, empty.capacity_bytes * 4 / 5 / kPieceSize);
    ASSERT_OK(Append(DeleteFilesRecord{{FileId{file}}}));
    EXPECT_EQ(store->GetUsage().free_bytes, empty.capacity_bytes);
  }
  EXPECT_TRUE(scheduler->read_bytes.empty());
  EXPECT_LT(device->counters().write_bytes, sequence_ * kPieceSize * 102 / 100);
}

TEST_F(StoreTest, PinnedPlanSurvivesDeletionAndRewrite) {
  ASSERT_OK(Open());
  WriteFile(1, 16);
  const Result<ReadPlan> plan = PlanRead({kGroup, FileId{1}});
  for (uint64_t file = 2; file <= 5; ++file) {
    ASSERT_OK(Append(DeleteFilesRecord{{FileId{file - 1}}}));
    WriteFile(file, 600);
  }
  EXPECT_OK(VerifyPlan(plan));
}

TEST_F(StoreTest, FullDiskStillRestartsRepairsAndDeletes) {
  for (const uint64_t size : {kMiB, kPieceSize, uint64_t{1024}}) {
    SCOPED_TRACE(size);
    image = std::make_shared<MemoryImage>(16 * kMiB);
    ASSERT_OK(Open());
    uint64_t count = 0;
    for (; store->GetUsage().free_bytes >= 17 * size; ++count) ASSERT_OK(WritePiece(1, count, size));
    // The reserve past `free_bytes` is for repair.
    count += FillDisk(2, size);
    ASSERT_OK(Append(RequestsRecord{kGroup}));
    EXPECT_LT(store->GetUsage().free_bytes, size);
    for (int restart = 0; restart < 60; ++restart) ASSERT_OK(Open());
    EXPECT_EQ(VerifyAllObjects(), count * size);
    for (uint64_t file = 100; file < 1100; ++file)
      ASSERT_OK(Append(DropObjectRecord{{kGroup, FileId{file}}}));

    ASSERT_OK(Append(DeleteFilesRecord{{FileId{1}, FileId{2}}}));
    EXPECT_GE(FillDisk(3, size), count * 9 / 10);
  }
}

TEST_F(StoreTest, SustainsRandomOverwritesWhen85PercentFull) {
  for (const uint64_t size : {kPieceSize, 4 * kKiB}) {
    image = std::make_shared<MemoryImage>(32 * kMiB);
    ASSERT_OK(Open());
    const uint64_t piece_count = store->GetUsage().capacity_bytes * 85 / 100 / size;
    WriteFile(1, piece_count, size);
    EXPECT_TRUE(scheduler->read_bytes.empty());
    const uint64_t initial_bytes = device->counters().write_bytes;
    for (uint64_t step = 0; step < 3 * piece_count; ++step)
      ASSERT_OK(WritePiece(1, MixBits(step) % piece_count, size));
    ASSERT_OK(Append(RequestsRecord{kGroup}));
    const double amplification =
        (device->counters().write_bytes - initial_bytes) / (3.0 * piece_count * size);
    RecordProperty(fmt::format("write_amplification_{}", size), fmt::format("{:.2f}", amplification));
    EXPECT_LT(amplification, size == kPieceSize ? 4 : 7);

    // The cleaner stops once the writers do.
    executor.RunFor(5s);
    const uint64_t write_count = device->counters().write_count;
    executor.RunFor(60s);
    EXPECT_EQ(device->counters().write_count, write_count);
    ASSERT_OK(Open());
    EXPECT_EQ(VerifyAllObjects(), piece_count * size);
  }
}

class AgedStoreTest : public StoreTest {
 protected:
  // Fills 60% of the capacity with file 1, and leaves garbage in every zone.
  void SetUp() override {
    image = std::make_shared<MemoryImage>(128 * kMiB);
    ASSERT_OK(Open());
    piece_count_ = store->GetUsage().capacity_bytes * 6 / 10 / kPieceSize;
    WriteFile(1, piece_count_);
    for (uint64_t step = 0; step < piece_count_; ++step)
      ASSERT_OK(WritePiece(1, MixBits(step) % piece_count_, kPieceSize));
    executor.RunFor(5s);
  }

  void OverwriteWhileCleaning(uint64_t write_count) {
    store->SetSpareTime(true);
    for (uint64_t step = 0; step < write_count; ++step)
      ASSERT_OK(WritePiece(1, MixBits(sequence_) % piece_count_));
  }

  uint64_t CountCleanerReadBytes() {
    return scheduler->read_bytes[kCleanJob] + scheduler->read_bytes[kUrgentJob];
  }

  uint64_t piece_count_ = 0;
};

TEST_F(AgedStoreTest, ShortLivedFilesStopNeedingTheCleaner) {
  std::vector<uint64_t> read_bytes;
  for (uint64_t file = 2; file < 8; ++file) {
    const uint64_t initial_bytes = CountCleanerReadBytes();
    WriteFile(file, piece_count_ / 3);
    ASSERT_OK(Append(DeleteFilesRecord{{FileId{file}}}));
    read_bytes.push_back(CountCleanerReadBytes() - initial_bytes);
  }
  EXPECT_LT(read_bytes.back(), read_bytes.front() / 10);
  ASSERT_OK(Open());
  EXPECT_EQ(VerifyAllObjects(), piece_count_ * kPieceSize);
}

TEST_F(AgedStoreTest, CleanerLeavesRecentZonesToTheNextDeletion) {
  // Every zone gets a piece of the next file, so a deletion leaves it nearly empty until the next one.
  const uint64_t file_piece_count = piece_count_ / 8;
  uint64_t read_bytes = 0;
  for (uint64_t file = 2; file < 30; ++file) {
    if (file == 20) read_bytes = CountCleanerReadBytes();
    for (uint64_t index = 0; index < file_piece_count; ++index)
      ASSERT_OK(WritePiece(index % 8 == 0 ? file + 1 : file, index));
    ASSERT_OK(Append(DeleteFilesRecord{{FileId{file}}}));
  }
  EXPECT_LT(CountCleanerReadBytes() - read_bytes, file_piece_count * kPieceSize / 8);
}

TEST_F(AgedStoreTest, SpareTimeFreesZonesAheadOfABurst) {
  store->SetSpareTime(true);
  executor.RunFor(30s);
  const uint64_t read_bytes = CountCleanerReadBytes();
  executor.RunFor(30s);
  store->SetSpareTime(false);
  WriteFile(2, piece_count_ / 3);
  EXPECT_EQ(CountCleanerReadBytes(), read_bytes);
}

TEST_F(AgedStoreTest, RelocatedDataSurvivesPowerLossAndReuseOfZones) {
  for (uint64_t round = 0; round < 20; ++round) {
    for (uint64_t step = 0; step < 100; ++step) {
      ASSERT_OK(WritePiece(1, MixBits(round * 1000 + step) % piece_count_, kPieceSize));
    }
    store->SetSpareTime(true);
    uint64_t task_count = MixBits(round) % 400;
    executor.RunUntil([&] { return task_count-- == 0; });
    Close();
    image->SimulatePowerLoss(round);
    ASSERT_OK(Open());
    ASSERT_EQ(VerifyAllObjects(), piece_count_ * kPieceSize) << round;
  }
}

TEST_F(AgedStoreTest, CachedDataOfAZoneIsInvalidatedBeforeItsReuse) {
  std::set<uint64_t> cached_addresses;
  scheduler->on_invalidation = [&](DiskRange range) {
    cached_addresses.erase(cached_addresses.lower_bound(range.address),
                           cached_addresses.lower_bound(range.address + range.length));
  };
  uint64_t stale_count = 0;
  device->SetFaultInjector([&](DiskOperation operation, uint64_t offset, uint64_t length) {
    stale_count += operation == DiskOperation::kWrite &&
                   cached_addresses.lower_bound(offset) != cached_addresses.lower_bound(offset + length);
    return false;
  });
  for (const ObjectSummary& summary : store->ListObjects({kGroup}, SIZE_MAX)) {
    const ReadPlan plan = PlanRead(summary.object).value();
    for (const PlannedExtent& planned : plan.extents) cached_addresses.insert(planned.blocks.address);
  }
  OverwriteWhileCleaning(2 * piece_count_);
  EXPECT_EQ(stale_count, 0);
}

// Until the update is durable, recovery may need the log and the index pages in the zones that it releases.
TEST_F(AgedStoreTest, NoZoneIsReusedDuringASuperblockUpdate) {
  bool is_updating = false;
  device->SetMaxLatency(3ms);
  device->SetFaultInjector([&](DiskOperation operation, uint64_t offset, uint64_t) {
    if (operation == DiskOperation::kWrite && offset < store::kFirstZoneAddress) is_updating = offset == 0;
    return false;
  });
  uint64_t early_reuse_count = 0;
  scheduler->on_invalidation = [&](DiskRange) { early_reuse_count += is_updating; };
  OverwriteWhileCleaning(2 * piece_count_);
  EXPECT_EQ(early_reuse_count, 0);
}

TEST_F(StoreTest, EvictedPagesAreLoadedForWritesAndReads) {
  options = {.index_cache_bytes = 8 * kKiB};
  ASSERT_OK(Open());
  WriteFile(1, 320);
  ASSERT_OK(Open());
  const ObjectId object{kGroup, FileId{1}, 0};
  EXPECT_FALSE(store->PlanRead(object, 0, 1));
  ASSERT_OK(Write(object, {100, 100, {Epoch{2}, 1}}));
  EXPECT_EQ(VerifyPlan(PlanRead(object, 0, 300)).value().size(), 3);
  ASSERT_OK(Open());
  EXPECT_EQ(VerifyAllObjects(), 320 * kPieceSize);
  EXPECT_FALSE(store->PlanRead(object, 0, 1));
}

TEST_F(StoreTest, RequestsAndTombstonesPersistAndThenExpire) {
  ASSERT_OK(Open());
  const RequestId id{ClientId{7}, 5, 3};
  const Version version{Epoch{1}, 9};
  ASSERT_OK(Append(RequestsRecord{kGroup, Epoch{}, {{id, version}}}));
  ASSERT_OK(Append(DeleteFilesRecord{{FileId{1}}}));
  for (int restart = 0; restart < 3; ++restart) {
    ASSERT_OK(Open());
    ASSERT_OK(Write({kGroup, FileId{1}}, {0, 1, version}));
    EXPECT_FALSE(store->FindObject({kGroup, FileId{1}}));
    EXPECT_EQ(store->FindRequest(kGroup, id).version, version);
    EXPECT_TRUE(store->FindRequest(kGroup, {id.client, 2}).is_abandoned);
    EXPECT_FALSE(store->FindRequest(GroupId{2}, id).version);
    executor.RunFor(kMaxRetryAge - 1min);
    WriteFile(2, 100);
    executor.RunFor(2s);  // An idle store writes a checkpoint.
  }
  EXPECT_FALSE(store->FindRequest(kGroup, id).version);
  ASSERT_OK(Open());
  EXPECT_FALSE(store->IsFileDeleted(FileId{1}));
}

TEST_F(StoreTest, RetainedTombstoneSurvivesTheCheckpointOfARestart) {
  ASSERT_OK(Open());
  ASSERT_OK(Append(DeleteFilesRecord{{FileId{1}}}));
  executor.RunFor(2h);
  store->RetainTombstones();
  WriteFile(2, 100);
  executor.RunFor(2s);  // An idle store writes a checkpoint.
  ASSERT_OK(Open());
  EXPECT_TRUE(store->IsFileDeleted(FileId{1}));
  executor.RunFor(11min);
  WriteFile(2, 100);
  executor.RunFor(2s);
  EXPECT_FALSE(store->IsFileDeleted(FileId{1}));
}

TEST_F(StoreTest, IncrementalCheckpointsKeepEveryRow) {
  options = {.checkpoint_interval_bytes = kMiB};
  ASSERT_OK(Open());
  constexpr uint64_t kFileCount = 9000;  // More than one chunk.
  for (uint64_t file = 1; file <= kFileCount; ++file) ASSERT_OK(WritePiece(file, 0, 100));
  for (uint64_t file = 1; file <= 12; ++file) {
    ASSERT_OK(Append(DeleteFilesRecord{{FileId{file * 700}}}));
    WriteFile(kFileCount + 1, file * 3);
    ASSERT_OK(Open());
    EXPECT_EQ(store->ListObjects({kGroup}, SIZE_MAX).size(),
              kFileCount - file + DivideRoundingUp(file * 3, 16));
  }
  EXPECT_EQ(VerifyAllObjects(), (kFileCount - 12) * 100 + 36 * kPieceSize);
}

}  // namespace
}  // namespace fairfs
