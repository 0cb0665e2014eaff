// One case for each kind of damage and device error.
#include "common/codec.h"
#include "store/index.h"
#include "store/store_harness.h"

namespace fairfs {
namespace {

using store::kBlockSize;

constexpr uint64_t kDiskSize = 16 * kMiB;
constexpr uint64_t kPieceSize = 16 * kKiB;
constexpr ObjectId kObject{GroupId{1}, FileId{1}, 0};
constexpr ObjectId kOtherObject{GroupId{1}, FileId{2}, 0};

Extent MakePiece(uint64_t index) { return {index * kPieceSize, kPieceSize, {Epoch{1}, index + 1}}; }

class StoreDamageTest : public testing::Test, protected StoreHarness {
 protected:
  StoreDamageTest() : StoreHarness(kDiskSize) {}

  // Commits each piece with a flush of its own.
  void WritePieces(uint64_t count) {
    ASSERT_OK(Open());
    for (uint64_t index = 0; index < count; ++index) ASSERT_OK(Write(kObject, MakePiece(index)));
  }

  PlannedExtent PlanPiece(uint64_t index) {
    return PlanRead(kObject, index * kPieceSize, 1).value().extents.at(0);
  }
  uint64_t GetFrameAddress(uint64_t index) { return AlignDown(PlanPiece(index).blocks.address, kBlockSize); }
  uint64_t CountPieces() {
    return store->FindObject(kObject).value_or(ObjectSummary{}).data_bytes / kPieceSize;
  }

  store::Superblock ReadSuperblock() {
    return store::DecodeSuperblock(image->Read(0, kBlockSize).view(), kDiskSize).value();
  }

  template <typename T>
  T ReadBlob(const store::BlobAddress& address) {
    const Buffer disk = image->Read(0, kDiskSize);
    std::string bytes;
    for (const DiskRange& range : address.ranges) bytes += disk.view().substr(range.address, range.length);
    return Decode<T>(bytes).value();
  }

  store::Manifest ReadManifest() { return ReadBlob<store::Manifest>(ReadSuperblock().manifest.first); }

  // Returns the entry of kObject in the stored checkpoint.
  store::DirectoryEntry ReadDirectoryEntry() {
    store::DirectoryEntry entry;
    for (const store::MirroredBlob& chunk : ReadManifest().chunks) {
      for (const auto& row : ReadBlob<store::TableChunk>(chunk.first).objects) {
        if (row.key == kObject) entry = row.value.value_or(store::DirectoryEntry{});
      }
    }
    return entry;
  }

  // Damages more than the parity can restore. A second call with the same `page` undoes that.
  void CorruptPageAndParity(const store::BlobAddress& page) {
    image->Corrupt(page.GetContentRanges().front().address + 10);
    image->Corrupt(page.GetParityRanges().front().address + 10);
  }

  // Writes `count` extents of one byte in one record.
  void WriteTinyExtents(uint64_t count, uint64_t sequence) {
    std::vector<Extent> extents;
    while (extents.size() < count) extents.push_back({2 * extents.size(), 1, {Epoch{1}, sequence}});
    TestWrite write = MakeTestWrite(kObject, extents);
    ASSERT_OK(Append(std::move(write.record), write.payload));
  }

  void FailReads(DiskRange range) {
    device->SetFaultInjector([range](DiskOperation operation, uint64_t offset, uint64_t length) {
      return operation == DiskOperation::kRead && offset < range.address + range.length &&
             range.address < offset + length;
    });
  }

  Result<void> OpenWithUnreadableRange(DiskRange range) {
    return WaitForResult<void>(executor, [&](Callback<void> done) {
      StartOpen(std::move(done));
      FailReads(range);
    });
  }

  void CorruptBlock(uint64_t address) { image->Corrupt(AlignDown(address, kBlockSize), kBlockSize); }

  void WriteDurably(uint64_t address, const Buffer& data) {
    image->Write(address, data);
    image->FlushThrough(image->GetLastWriteSequence());
  }

  // Overwrites one other object until every zone has been reused or cleaned.
  void ForceCleaning() {
    const uint64_t piece_count = store->GetUsage().free_bytes * 19 / 20 / kPieceSize;
    for (uint64_t step = 0; step < 3 * piece_count; ++step) {
      const uint64_t index = step < piece_count ? step : MixBits(step) % piece_count;
      ASSERT_OK(Write(kOtherObject, {index * kPieceSize, kPieceSize, {Epoch{1}, step + 1}}));
    }
  }
};

TEST_F(StoreDamageTest, TornTailIsNotALoss) {
  WritePieces(3);
  image->Corrupt(PlanPiece(2).blocks.address);
  ASSERT_OK(Open());
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_EQ(CountPieces(), 2);
}

TEST_F(StoreDamageTest, FramesPastATornTailAreNeverReplayed) {
  ASSERT_OK(Open());
  for (uint64_t index = 0; index < 12; ++index) {
    TestWrite write = MakeTestWrite(kObject, {MakePiece(index)});
    ASSERT_OK(StartAppend(write.record, write.payload, [](const Result<void>&) {}));
  }
  executor.RunFor(1ms);
  image->Corrupt(PlanPiece(0).blocks.address);
  for (uint64_t count = 0; count < 12; ++count) {
    ASSERT_OK(Open());
    ASSERT_EQ(CountPieces(), 0);
    EXPECT_FALSE(store->HasLostRecords());
    ASSERT_OK(Write(kOtherObject, MakePiece(count)));
  }
}

TEST_F(StoreDamageTest, FrameInsideClientDataIsNotReplayed) {
  WritePieces(1);
  // The strongest imitation: a valid frame with the right marker and the next sequence, but for the position
  // that follows the record.
  const std::string entry = Encode(store::LogEntry(Record(DropObjectRecord{kObject})));
  store::FrameHeader header{ReadSuperblock().frame_marker, store->GetDurableSequence() + 1, 0,
                            static_cast<uint32_t>(entry.size())};
  header.checksum = store::ComputeFrameChecksum(0, header, entry);
  const Buffer payload = Buffer::CopyFrom(Encode(header) + entry);
  const Piece piece{{0, payload.size(), {Epoch{1}, 1}}, ComputeBlockChecksums(payload.view())};
  ASSERT_OK(Append(WriteRecord{kOtherObject, 0, {piece}}, payload));
  image->Corrupt(AlignDown(PlanRead(kOtherObject).value().extents.at(0).blocks.address, kBlockSize));
  ASSERT_OK(Open());
  EXPECT_EQ(CountPieces(), 1);
}

TEST_F(StoreDamageTest, DamagedHeaderIsReportedUntilAcknowledged) {
  WritePieces(3);
  CorruptBlock(GetFrameAddress(1));
  for (int restart = 0; restart < 2; ++restart) {
    ASSERT_OK(Open());
    EXPECT_TRUE(store->HasLostRecords());
    EXPECT_EQ(CountPieces(), 2);
  }
  ASSERT_OK(Append(AcknowledgeLossRecord{}));
  EXPECT_FALSE(store->HasLostRecords());
  ASSERT_OK(Open());
  EXPECT_FALSE(store->HasLostRecords());
}

TEST_F(StoreDamageTest, CompleteEpochSurvivesRestartsUntilRecordsAreLostOrRemoved) {
  ASSERT_OK(Open());
  for (const Record& removal : {Record(DiscardRecord{kObject}), Record(DropObjectRecord{kObject}),
                                Record(DropGroupRecord{kObject.group})}) {
    ASSERT_OK(Append(CompleteEpochRecord{kObject.group, Epoch{7}}));
    for (int restart = 0; restart < 2; ++restart) ASSERT_OK(Open());
    EXPECT_EQ(store->GetCompleteEpoch(kObject.group), Epoch{7});
    ASSERT_OK(Append(removal));
    EXPECT_EQ(store->GetCompleteEpoch(kObject.group), Epoch{0});
  }
  ASSERT_OK(Append(CompleteEpochRecord{kObject.group, Epoch{8}}));
  WritePieces(3);
  CorruptBlock(GetFrameAddress(1));
  ASSERT_OK(Open());
  EXPECT_EQ(store->GetCompleteEpoch(kObject.group), Epoch{0});
}

TEST_F(StoreDamageTest, ReplacedExtentsAreLostAndKeepTheCompleteEpochOfTheirObject) {
  WritePieces(1);
  ASSERT_OK(Append(CompleteEpochRecord{kObject.group, Epoch{7}}));
  const Extent stored = PlanRead(kObject)->extents.front().extent;
  const Extent older{stored.offset, stored.length, {Epoch{}, 1}};
  ASSERT_OK(Append(ReplaceExtentsRecord{{kObject, {stored}}, {older}}));
  for (int restart = 0; restart < 3; ++restart) {
    const PlannedExtent planned = PlanRead(kObject)->extents.front();
    EXPECT_TRUE(planned.is_lost());
    EXPECT_EQ(planned.extent.version, older.version);
    EXPECT_EQ(store->GetCompleteEpoch(kObject.group), Epoch{0});
    EXPECT_EQ(store->FindCompleteEpoch(kObject), Epoch{7});
    ASSERT_OK(Open());
  }
}

TEST_F(StoreDamageTest, DamageInTheLastCommitOfAnIdleDiskIsReported) {
  WritePieces(3);
  const uint64_t durable_sequence = store->GetDurableSequence();
  executor.RunFor(2s);
  CorruptBlock(GetFrameAddress(2));
  ASSERT_OK(Open());
  EXPECT_TRUE(store->HasLostRecords());
  EXPECT_GE(store->GetDurableSequence(), durable_sequence);
}

TEST_F(StoreDamageTest, LongZeroedRangeIsReported) {
  WritePieces(150);
  WriteDurably(GetFrameAddress(5), Buffer::CopyFrom(std::string(2 * kMiB, '\0')));
  ASSERT_OK(Open());
  EXPECT_TRUE(store->HasLostRecords());
  EXPECT_OK(ReadExtent(PlanPiece(149)));
}

TEST_F(StoreDamageTest, DamagedPayloadFailsReadsUntilRepaired) {
  WritePieces(3);
  image->Corrupt(PlanPiece(1).blocks.address);
  ASSERT_OK(Open());
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_ERROR(ReadExtent(PlanPiece(1)), ErrorCode::kCorrupt);
  EXPECT_OK(VerifyPlan(PlanRead(kObject, kPieceSize + kChecksumBlockSize)));
  ASSERT_OK(Write(kObject, MakePiece(1)));
  EXPECT_OK(VerifyPlan(PlanRead(kObject)));
}

TEST_F(StoreDamageTest, CleanerKeepsDamageDetectable) {
  WritePieces(2);
  const uint64_t address = PlanPiece(1).blocks.address;
  image->Corrupt(address);
  ForceCleaning();
  ASSERT_OK(Open());
  ASSERT_NE(PlanPiece(1).blocks.address, address);
  EXPECT_ERROR(ReadExtent(PlanPiece(1)), ErrorCode::kCorrupt);
  EXPECT_OK(ReadExtent(PlanPiece(0)));
}

TEST_F(StoreDamageTest, CleanerLosesOnlyTheUnreadableBlock) {
  WritePieces(2);
  const uint64_t address = PlanPiece(1).blocks.address;
  bool is_rewritten = false;
  device->SetFaultInjector([&](DiskOperation operation, uint64_t offset, uint64_t length) {
    if (address < offset || address >= offset + length) return false;
    is_rewritten |= operation == DiskOperation::kWrite;
    return !is_rewritten;
  });
  ForceCleaning();
  ASSERT_NE(PlanPiece(1).blocks.address, address);
  EXPECT_ERROR(ReadExtent(PlanPiece(1)), ErrorCode::kCorrupt);
  EXPECT_OK(ReadExtent(PlanPiece(0)));
  EXPECT_OK(VerifyPlan(PlanRead(kObject, kPieceSize + kChecksumBlockSize)));
}

TEST_F(StoreDamageTest, PageSurvivesAnyDamagedOrUnreadableBlock) {
  // Pages of one segment, of about one row, of several rows, and across zones.
  for (const uint64_t extent_count : {1, 105, 700, 4000}) {
    for (uint64_t step = 0; step < 16; ++step) {
      SCOPED_TRACE(fmt::format("{} extents, step {}", extent_count, step));
      Close();
      image->Wipe();
      ASSERT_OK(Open());
      WriteTinyExtents(extent_count, 1);
      ASSERT_OK(Open());
      WriteTinyExtents(DivideRoundingUp(extent_count, 10), 2);
      // The last start moves the replay past the pages.
      for (int restart = 0; restart < 3; ++restart) ASSERT_OK(Open());
      const store::DirectoryEntry entry = ReadDirectoryEntry();
      ASSERT_EQ(entry.delta.ranges.empty(), extent_count == 1);
      const store::BlobAddress& blob = step % 4 == 3 && extent_count != 1 ? entry.delta : entry.base;
      const DiskRange range = blob.ranges[MixBits(step) % blob.ranges.size()];
      const uint64_t address = range.address + range.length * step / 16;
      if (step % 2 == 0) {
        CorruptBlock(address);
      } else {
        device->SetFaultInjector([address](DiskOperation, uint64_t offset, uint64_t length) {
          return address >= offset && address < offset + length;
        });
      }
      const Result<ReadPlan> plan = PlanRead(kObject);
      ASSERT_OK(plan);
      EXPECT_EQ(plan->extents.size(), extent_count);
      device->SetFaultInjector([](DiskOperation, uint64_t, uint64_t) { return false; });
      EXPECT_OK(VerifyPlan(plan));
    }
  }
}

TEST_F(StoreDamageTest, RestoredPageIsWrittenAgain) {
  WritePieces(2);
  for (int damage_count = 0; damage_count < 3; ++damage_count) {
    ASSERT_OK(Open());
    ASSERT_OK(Open());
    const store::BlobAddress page = ReadDirectoryEntry().base;
    image->Corrupt(page.GetContentRanges().front().address);
    EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), 2);
    executor.RunFor(1s);
    EXPECT_NE(ReadDirectoryEntry().base, page);
    image->Corrupt(page.GetParityRanges().front().address);
  }
}

TEST_F(StoreDamageTest, PageWithDamagedParityFailsItsObjectUntilDropped) {
  WritePieces(2);
  ASSERT_OK(Write(kOtherObject, MakePiece(0)));
  const uint64_t digest = store->FindObject(kObject).value_or(ObjectSummary{}).digest;
  ASSERT_OK(Open());
  CorruptPageAndParity(ReadDirectoryEntry().base);
  for (int restart = 0; restart < 2; ++restart) {
    ASSERT_OK(Open());
    EXPECT_ERROR(PlanRead(kObject), ErrorCode::kCorrupt);
    EXPECT_ERROR(Write(kObject, MakePiece(2)), ErrorCode::kCorrupt);
    EXPECT_EQ(store->FindObject(kObject).value_or(ObjectSummary{}).damage, ObjectDamage::kLostPage);
    EXPECT_EQ(store->FindObject(kObject).value_or(ObjectSummary{}).digest, digest);
    EXPECT_OK(VerifyPlan(PlanRead(kOtherObject)));
  }
  ASSERT_OK(Append(DropObjectRecord{kObject}));
  ASSERT_OK(Write(kObject, MakePiece(2)));
  EXPECT_OK(VerifyPlan(PlanRead(kObject)));
  EXPECT_EQ(CountPieces(), 1);
}

TEST_F(StoreDamageTest, PageThatFailsDuringReplayNeverServesOldData) {
  WritePieces(1);
  ASSERT_OK(Open());
  const store::BlobAddress page = ReadDirectoryEntry().base;
  ASSERT_OK(Write(kObject, MakePiece(1)));
  CorruptPageAndParity(page);
  ASSERT_OK(Open());
  CorruptPageAndParity(page);  // Restores the page, which lacks the second piece.
  ASSERT_OK(Open());
  EXPECT_ERROR(PlanRead(kObject), ErrorCode::kCorrupt);
}

TEST_F(StoreDamageTest, CheckpointSurvivesDamageToOneCopy) {
  WritePieces(2);
  ASSERT_OK(Open());
  const uint64_t chunk_address = ReadManifest().chunks.at(0).first.ranges.at(0).address;
  image->Corrupt(ReadSuperblock().manifest.first.ranges.at(0).address);
  image->Corrupt(chunk_address);
  ASSERT_OK(Open());
  EXPECT_EQ(CountPieces(), 2);
  EXPECT_OK(VerifyPlan(PlanRead(kObject)));
}

TEST_F(StoreDamageTest, CheckpointWithTwoDamagedCopiesIsRefused) {
  WritePieces(2);
  ASSERT_OK(Open());
  const store::MirroredBlob chunk = ReadManifest().chunks.at(0);
  image->Corrupt(chunk.first.ranges.at(0).address);
  image->Corrupt(chunk.second.ranges.at(0).address);
  EXPECT_ERROR(Open(), ErrorCode::kCorrupt);
}

TEST_F(StoreDamageTest, EitherSuperblockSuffices) {
  WritePieces(2);
  const uint64_t uuid = store->GetUuid();
  for (const uint64_t address : {uint64_t{0}, kBlockSize}) {
    CorruptBlock(address);
    ASSERT_OK(Open());
    EXPECT_EQ(store->GetUuid(), uuid);
    EXPECT_EQ(CountPieces(), 2);
  }
}

TEST_F(StoreDamageTest, DamagedSuperblocksAreNotBlank) {
  WritePieces(2);
  image->Corrupt(30);
  image->Corrupt(kBlockSize + 30);
  EXPECT_ERROR(Open(), ErrorCode::kCorrupt);
  WriteDurably(0, Buffer::CopyFrom(std::string(2 * kBlockSize, '\0')));
  EXPECT_ERROR(Open(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(device->counters().write_count, 0);
}

TEST_F(StoreDamageTest, ForeignDiskIsRefusedUnchanged) {
  for (const uint64_t address : {uint64_t{510}, 64 * kKiB, kDiskSize - 1}) {
    image->Wipe();
    image->Corrupt(address);
    EXPECT_ERROR(Open(), ErrorCode::kInvalidArgument);
    EXPECT_EQ(device->counters().write_count, 0);
  }
}

TEST_F(StoreDamageTest, PartitionTableBesideASuperblockIsRefusedUnchanged) {
  WritePieces(2);
  Close();
  WriteDurably(0,
               Buffer::CopyFrom(std::string(510, '\0') + "\x55\xaa" + std::string(kBlockSize - 512, '\0')));
  EXPECT_ERROR(Open(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(device->counters().write_count, 0);
}

TEST_F(StoreDamageTest, PartitionTableInAValidSuperblockIsRefusedUnchanged) {
  WritePieces(2);
  Close();
  std::string block(store::EncodeSuperblock(ReadSuperblock()).view());
  WriteDurably(0, Buffer::CopyFrom(block.replace(510, 2, "\x55\xaa")));
  EXPECT_ERROR(Open(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(device->counters().write_count, 0);
}

TEST_F(StoreDamageTest, RaidHeaderBesideASuperblockIsRefusedUnchanged) {
  WritePieces(2);
  Close();
  WriteDurably(kBlockSize, Buffer::CopyFrom("\xfc\x4e\x2b\xa9" + std::string(kBlockSize - 4, '\0')));
  EXPECT_ERROR(Open(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(device->counters().write_count, 0);
}

TEST_F(StoreDamageTest, ForeignHeaderOnARetiredDiskIsRefusedUnchanged) {
  WritePieces(2);
  Close();
  store::Superblock superblock = ReadSuperblock();
  superblock.is_retired = true;
  WriteDurably(0, store::EncodeSuperblock(superblock));
  WriteDurably(kBlockSize, Buffer::CopyFrom(std::string(kBlockSize, 'x')));
  EXPECT_ERROR(Open(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(device->counters().write_count, 0);
}

TEST_F(StoreDamageTest, OtherFormatVersionIsRefused) {
  std::string block = "fairfs-d" + Encode(store::kFormatVersion + 1);
  block += Encode(ComputeChecksum(block));
  block.resize(kBlockSize);
  WriteDurably(0, Buffer::CopyFrom(block));
  EXPECT_ERROR(Open(), ErrorCode::kUnsupported);
}

TEST_F(StoreDamageTest, UnreadableLogFailsOpenAndLosesNothing) {
  // 9 blocks are the fewest that fail the open.
  for (const uint64_t length : {9 * kBlockSize, kDiskSize}) {
    Close();
    image->Wipe();
    WritePieces(2);
    EXPECT_ERROR(OpenWithUnreadableRange({GetFrameAddress(0), length}), ErrorCode::kIoError);
    ASSERT_OK(Open());
    EXPECT_FALSE(store->HasLostRecords());
    EXPECT_EQ(CountPieces(), 2);
  }
}

TEST_F(StoreDamageTest, FailureOfLargeLogReadsLosesNothing) {
  WritePieces(2);
  ASSERT_OK(WaitForResult<void>(executor, [&](Callback<void> done) {
    StartOpen(std::move(done));
    device->SetFaultInjector([](DiskOperation operation, uint64_t, uint64_t length) {
      return operation == DiskOperation::kRead && length > kPieceSize;
    });
  }));
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_EQ(CountPieces(), 2);
  ASSERT_OK(Open());
  EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), 2);
}

TEST_F(StoreDamageTest, UnreadableRecordHeaderIsReportedAsALoss) {
  WritePieces(4);
  ASSERT_OK(OpenWithUnreadableRange({GetFrameAddress(1), 1}));
  EXPECT_TRUE(store->HasLostRecords());
  EXPECT_EQ(CountPieces(), 3);
}

TEST_F(StoreDamageTest, FailedWriteOrFlushIsNeverRetried) {
  for (const DiskOperation failing : {DiskOperation::kWrite, DiskOperation::kFlush}) {
    WritePieces(1);
    bool has_failed = false;
    device->SetFaultInjector([&](DiskOperation operation, uint64_t, uint64_t) {
      return operation == failing && !std::exchange(has_failed, true);
    });
    EXPECT_ERROR(Write(kObject, MakePiece(1)), ErrorCode::kIoError);
    executor.RunFor(1ms);
    const DeviceCounters counters = device->counters();
    EXPECT_ERROR(Write(kObject, MakePiece(2)), ErrorCode::kIoError);
    executor.RunFor(10s);
    EXPECT_TRUE(store->GetFailure());
    EXPECT_EQ(device->counters().write_count, counters.write_count);
    EXPECT_EQ(device->counters().flush_count, counters.flush_count);
    EXPECT_EQ(CountPieces(), 1);
    Close();
    image->Wipe();
  }
}

TEST_F(StoreDamageTest, LostPageAccountsForReplayedWrites) {
  WritePieces(1);
  ASSERT_OK(Open());
  const store::DirectoryEntry entry = ReadDirectoryEntry();
  ASSERT_OK(Write(kObject, MakePiece(1)));
  CorruptPageAndParity(entry.base);
  ASSERT_OK(Open());
  // A copy that lacks the second piece must not pass as the lost content.
  const ObjectSummary summary = store->FindObject(kObject).value_or(ObjectSummary{});
  EXPECT_NE(summary.digest, entry.digest);
  EXPECT_EQ(summary.data_end, 2 * kPieceSize);
}

TEST_F(StoreDamageTest, OneUnreadableSectorOutsideTheRecordsCostsNothing) {
  for (size_t index = 0; index < 5; ++index) {
    SCOPED_TRACE(index);
    Close();
    image->Wipe();
    WritePieces(2);
    ASSERT_OK(Open());
    const uint64_t page_address = ReadDirectoryEntry().base.ranges.front().address;
    const std::array<uint64_t, 5> addresses = {0, kBlockSize, page_address,
                                               ReadSuperblock().manifest.second.ranges.front().address,
                                               page_address + kMiB};
    ASSERT_OK(OpenWithUnreadableRange({addresses.at(index), 1}));
    EXPECT_FALSE(store->HasLostRecords());
    EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), 2);
  }
}

TEST_F(StoreDamageTest, DamagedBlockOfTheLatestCheckpointIsNoLossOfRecords) {
  WritePieces(2);
  ASSERT_OK(Open());
  CorruptBlock(ReadDirectoryEntry().base.ranges.front().address);
  ASSERT_OK(Open());
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), 2);
}

TEST_F(StoreDamageTest, CleanerWaitsForTransientReadErrorsToEnd) {
  WritePieces(2);
  const uint64_t address = PlanPiece(1).blocks.address;
  std::optional<TimePoint> end_time;
  device->SetFaultInjector([&](DiskOperation operation, uint64_t offset, uint64_t length) {
    if (operation != DiskOperation::kRead || address < offset || address >= offset + length) return false;
    if (!end_time) end_time = executor.GetTime() + 5s;
    return executor.GetTime() < *end_time;
  });
  ForceCleaning();
  ASSERT_NE(PlanPiece(1).blocks.address, address);
  EXPECT_OK(VerifyPlan(PlanRead(kObject)));
}

TEST_F(StoreDamageTest, TruncationFreesTheSpaceOfTheIndexPage) {
  ASSERT_OK(Open());
  const uint64_t free_bytes = store->GetUsage().free_bytes;
  WriteTinyExtents(10'000, 1);
  ASSERT_OK(Open());
  ASSERT_LT(store->GetUsage().free_bytes, free_bytes - kMiB);
  ASSERT_OK(Write(kObject, {0, kMaxFileSize, {Epoch{1}, 2}, /*is_hole=*/true}));
  EXPECT_EQ(store->GetUsage().free_bytes, free_bytes);
}

}  // namespace
}  // namespace fairfs
