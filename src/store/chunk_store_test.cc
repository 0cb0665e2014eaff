#include "common/codec.h"
#include "store/chunk_harness.h"
#include "store/chunk_index.h"

namespace fairfs {
namespace {

using store::kBlockSize;

constexpr uint64_t kDiskSize = 64 * kMiB;
constexpr uint64_t kZoneSize = 512 * kKiB;

class ChunkStoreTest : public testing::Test, protected ChunkHarness {
 protected:
  ChunkStoreTest() : ChunkHarness(kDiskSize, {.zone_size = kZoneSize}) {}

  void SetUp() override { ASSERT_OK(Open()); }

  std::unique_ptr<ChunkWriter> CreateChunk(const ChunkDescription& chunk, uint64_t stream = 0) {
    return GetChunks().CreateChunk(chunk, JobId{1}, stream).value();
  }

  uint64_t GetAddress(const ChunkId& id, uint64_t offset = 0) {
    return PlanChunkRead(id, offset, kBlockSize).value().extents.at(0).blocks.address;
  }

  uint64_t GetCleanedBytes() { return scheduler->read_bytes[kCleanJob] + scheduler->read_bytes[kUrgentJob]; }

  // Writes chunks of `length`, numbered from `number` on, until the next exceeds the free bytes.
  std::vector<ChunkDescription> FillDisk(uint64_t number, uint64_t length, uint64_t stream_count = 1) {
    std::vector<ChunkDescription> chunks;
    for (; store->GetUsage().free_bytes >= length && !HasFailure(); ++number) {
      chunks.push_back(DescribeTestChunk(number, length));
      EXPECT_OK(WriteChunk(chunks.back(), number % stream_count));
    }
    return chunks;
  }

  const ChunkDescription chunk_ = DescribeTestChunk(1, 2 * kMiB + 100);
};

TEST_F(ChunkStoreTest, ChunkExistsFromItsSealToItsDeletion) {
  const ChunkDescription chunk = DescribeTestChunk(1, 5000);
  const std::unique_ptr<ChunkWriter> writer = CreateChunk(chunk);
  ASSERT_OK(WritePiece(*writer, kBlockSize, MakeChunkData(chunk.id, kBlockSize, 5000 - kBlockSize)));
  EXPECT_ERROR(Seal(*writer), ErrorCode::kInvalidArgument);
  ASSERT_OK(WritePiece(*writer, 0, MakeChunkData(chunk.id, 0, kBlockSize)));
  EXPECT_ERROR(VerifyChunk(chunk), ErrorCode::kNotFound);
  const uint64_t record_sequence = store->GetRecordSequence();
  ASSERT_OK(Seal(*writer));
  EXPECT_OK(Seal(*writer));
  EXPECT_GT(store->GetRecordSequence(), record_sequence);
  EXPECT_ERROR(WritePiece(*writer, 0, MakeChunkData(chunk.id, 0, kBlockSize)), ErrorCode::kAlreadyExists);
  for (int restart = 0; restart < 2; ++restart) {
    Close();
    image->SimulatePowerLoss(1, PowerLossMode::kDropAll);
    ASSERT_OK(Open());
    EXPECT_OK(VerifyChunk(chunk));
    EXPECT_EQ(ScrubChunk(chunk.id).value(), chunk);
  }
  ASSERT_OK(Append(DeleteChunksRecord{.chunks = {chunk.id}}));
  ASSERT_OK(Open());
  EXPECT_ERROR(VerifyChunk(chunk), ErrorCode::kNotFound);
  EXPECT_ERROR(ScrubChunk(chunk.id), ErrorCode::kNotFound);
}

TEST_F(ChunkStoreTest, PowerLossAtAnyStepOfASealLeavesTheWholeChunkOrNone) {
  bool is_sealed = false;
  for (uint64_t number = 1; !is_sealed; ++number) {
    const ChunkDescription chunk = DescribeTestChunk(number, 9000);
    const std::unique_ptr<ChunkWriter> writer = CreateChunk(chunk);
    ASSERT_OK(WritePiece(*writer, 0, MakeChunkData(chunk.id, 0, 9000)));
    writer->Seal([&](const Result<void>& result) { is_sealed = result.has_value(); });
    uint64_t task_count = number / 20;  // Each step is repeated with other torn writes.
    executor.RunUntil([&] { return task_count-- == 0; });
    Close();
    image->SimulatePowerLoss(number);
    ASSERT_OK(Open());
    const Result<void> verified = VerifyChunk(chunk);
    ASSERT_TRUE(verified || (!is_sealed && IsError(verified, ErrorCode::kNotFound)))
        << verified.error().message;
  }
}

TEST_F(ChunkStoreTest, SealInvalidatesCachedCopiesOfItsBlocks) {
  const ChunkDescription chunk = DescribeTestChunk(1, kBlockSize);
  const std::unique_ptr<ChunkWriter> writer = CreateChunk(chunk);
  ASSERT_OK(WritePiece(*writer, 0, MakeChunkData(chunk.id, 0, kBlockSize)));
  std::vector<DiskRange> ranges;
  scheduler->on_invalidation = [&](DiskRange range) { ranges.push_back(range); };
  ASSERT_OK(Seal(*writer));
  EXPECT_EQ(std::ranges::count(ranges, DiskRange{GetAddress(chunk.id), 2 * kBlockSize}), 1);
}

TEST_F(ChunkStoreTest, RefusesInvalidPiecesAndReads) {
  const std::unique_ptr<ChunkWriter> writer = CreateChunk(chunk_);
  ASSERT_OK(WriteChunk(chunk_));
  for (const auto& [offset, length] : std::vector<std::pair<uint64_t, uint64_t>>{{0, 0},
                                                                                 {1, kBlockSize},
                                                                                 {0, 100},
                                                                                 {0, kMiB + kBlockSize},
                                                                                 {2 * kMiB, 101},
                                                                                 {-kBlockSize, kBlockSize}}) {
    EXPECT_ERROR(WritePiece(*writer, offset, MakeChunkData(chunk_.id, 0, length)),
                 ErrorCode::kInvalidArgument);
    EXPECT_ERROR(PlanChunkRead(chunk_.id, offset, length), ErrorCode::kInvalidArgument);
  }
  const Buffer data = MakeChunkData(chunk_.id, 0, kBlockSize);
  EXPECT_ERROR(
      WaitForResult<void>(executor, [&](auto done) { writer->WritePiece(0, data, {7}, std::move(done)); }),
      ErrorCode::kCorrupt);
  ASSERT_OK(WritePiece(*writer, 0, data));
  EXPECT_OK(WritePiece(*writer, 0, data));
  EXPECT_ERROR(WritePiece(*writer, 0, MakeChunkData(chunk_.id, 8, kBlockSize)), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(GetChunks().CreateChunk({}, JobId{1}, 0), ErrorCode::kInvalidArgument);
  const ChunkId invalid_id{{.index = UINT32_MAX}};
  EXPECT_ERROR(PlanChunkRead(invalid_id, 0, kBlockSize), ErrorCode::kNotFound);
  EXPECT_ERROR(Append(DeleteChunksRecord{.chunks = {invalid_id}}), ErrorCode::kInvalidArgument);
}

TEST_F(ChunkStoreTest, SealNeverChangesTheContentOfAChunk) {
  const ChunkDescription chunk = DescribeTestChunk(1, 100);
  ASSERT_OK(WriteChunk(chunk));
  const std::unique_ptr<ChunkWriter> writer = CreateChunk(chunk);
  ASSERT_OK(WritePiece(*writer, 0, MakeChunkData(chunk.id, 8, 100)));
  EXPECT_ERROR(Seal(*writer), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(WriteChunk(DescribeTestChunk(1, 101)), ErrorCode::kAlreadyExists);
  ASSERT_OK(Open());
  EXPECT_OK(VerifyChunk(chunk));
}

TEST_F(ChunkStoreTest, ListsByCodeSetAndStaysApartFromObjects) {
  for (const uint64_t number : {1, 2, 3, 4}) ASSERT_OK(WriteChunk(DescribeTestChunk(number, number)));
  ASSERT_OK(Write({GroupId{1}, FileId{4}}, {0, 10, {Epoch{1}, 1}}));
  EXPECT_EQ(store->ListGroups(), std::vector{GroupId{1}});
  ASSERT_OK(Append(DeleteChunksRecord{.bases = {BaseId{2}}}));
  ASSERT_OK(Append(DeleteFilesRecord{{FileId{1}, FileId{5}}}));
  ASSERT_OK(WriteChunk(DescribeTestChunk(5, 5)));
  std::vector<uint64_t> numbers;
  for (const ChunkSummary& summary : GetChunks().ListChunks({}, 10)) {
    numbers.push_back(summary.id.base.value);
    EXPECT_EQ(summary, (ChunkSummary{DescribeTestChunk(numbers.back(), 1).id, FileId{numbers.back()},
                                     numbers.back(), summary.digest}));
  }
  EXPECT_EQ(numbers, (std::vector<uint64_t>{3, 1, 4, 5}));
  EXPECT_EQ(GetChunks().ListChunks({{.index = 1}, BaseId{2}}, 1).at(0).id.base, BaseId{4});
  ASSERT_OK(Append(DeleteChunksRecord{.bases = {BaseId{4}}}));
  EXPECT_TRUE(store->FindObject({GroupId{1}, FileId{4}}));
}

TEST_F(ChunkStoreTest, InterleavedChunksAreContiguousAndNeedNoFlushForEachPiece) {
  constexpr uint64_t kLength = 32 * kBlockSize;
  const std::array chunks = {DescribeTestChunk(1, kLength), DescribeTestChunk(2, kLength)};
  const std::array writers = {CreateChunk(chunks[0]), CreateChunk(chunks[1])};
  uint64_t flush_count = 0;
  for (uint64_t offset = 0; offset < kLength; offset += kBlockSize) {
    for (const size_t index : {0, 1})
      ASSERT_OK(WritePiece(*writers[index], offset, MakeChunkData(chunks[index].id, offset, kBlockSize)));
    if (offset == 0) flush_count = device->counters().flush_count;
  }
  EXPECT_EQ(device->counters().flush_count, flush_count);
  for (const size_t index : {0, 1}) {
    ASSERT_OK(Seal(*writers[index]));
    EXPECT_EQ(PlanChunkRead(chunks[index].id, 0, kLength).value().extents.size(), 1);
  }
}

TEST_F(ChunkStoreTest, DeletingAStreamFreesItsZonesWithoutCleaning) {
  uint64_t number = 0;
  for (int round = 0; round < 10; ++round) {
    DeleteChunksRecord deletion;
    for (int index = 0; index < 100; ++index) {
      // Small chunks that stay are written between those of a large, short-lived file.
      ASSERT_OK(WriteChunk(DescribeTestChunk(++number, 300 * kKiB), /*stream=*/1));
      deletion.bases.push_back(BaseId{number});
      if (index % 10 == 0) {
        ASSERT_OK(WriteChunk(DescribeTestChunk(++number, 20 * kKiB), /*stream=*/2));
      }
    }
    ASSERT_OK(Append(deletion));
  }
  EXPECT_EQ(GetCleanedBytes(), 0);
}

TEST_F(ChunkStoreTest, SpaceIsReservedAtCreationAndReturnedByAbandonmentAndDeletion) {
  const uint64_t free_bytes = store->GetUsage().free_bytes;
  std::unique_ptr<ChunkWriter> writer = CreateChunk(DescribeTestChunk(1, 40 * kMiB));
  EXPECT_NEAR(store->GetUsage().free_bytes, free_bytes - 40 * kMiB, kBlockSize);
  EXPECT_ERROR(GetChunks().CreateChunk(DescribeTestChunk(2, 40 * kMiB), JobId{1}, 0), ErrorCode::kNoSpace);
  ASSERT_OK(WritePiece(*writer, 39 * kMiB, MakeChunkData({}, 0, kMiB)));
  writer.reset();
  EXPECT_EQ(store->GetUsage().free_bytes, free_bytes);
  ASSERT_OK(WriteChunk(DescribeTestChunk(2, 40 * kMiB)));
  EXPECT_NEAR(store->GetUsage().free_bytes, free_bytes - 40 * kMiB, kBlockSize);
  ASSERT_OK(Append(DeleteChunksRecord{.bases = {BaseId{2}}}));
  EXPECT_EQ(store->GetUsage().free_bytes, free_bytes);
}

TEST_F(ChunkStoreTest, AllFreeBytesStayUsableWhenChunksOfMixedLifetimesShareZones) {
  std::vector<ChunkDescription> kept;
  for (uint64_t round = 1; round <= 3; ++round) {
    DeleteChunksRecord deletion;
    for (const ChunkDescription& chunk : FillDisk(round * 10'000, 150 * kKiB + round, /*stream_count=*/7)) {
      MixBits(chunk.id.base.value) % 2 == 0 ? kept.push_back(chunk) : deletion.chunks.push_back(chunk.id);
    }
    ASSERT_OK(Append(deletion));
  }
  for (uint64_t index = 0; store->GetUsage().free_bytes >= 64 * kKiB; ++index)
    ASSERT_OK(Write({GroupId{1}, FileId{1}}, {index * 64 * kKiB, 64 * kKiB, {Epoch{1}, 1}}));
  EXPECT_GT(GetCleanedBytes(), 0);
  ASSERT_OK(Open());
  for (const ChunkDescription& chunk : kept) ASSERT_OK(VerifyChunk(chunk));
}

// A chunk needs a whole zone at once, while each overwrite takes the space as soon as the cleaner frees it.
TEST_F(ChunkStoreTest, OverwritesOnAFullDiskDoNotStarveAChunk) {
  constexpr ObjectId kObject{GroupId{1}, FileId{1}};
  constexpr uint64_t kUnitSize = 16 * kKiB;
  is_modelled = true;
  ASSERT_OK(Open());
  uint64_t unit_count = 0;
  for (; store->GetUsage().free_bytes >= 4 * kMiB; ++unit_count)
    ASSERT_OK(Write(kObject, {unit_count * kUnitSize, kUnitSize, {Epoch{1}, 1}}));
  uint64_t sequence = 1;
  const auto start_overwrite = [&] {
    ++sequence;
    TestWrite write = MakeTestWrite(
        kObject, {{MixBits(sequence) % unit_count * kUnitSize, kUnitSize, {Epoch{1}, sequence}}});
    return StartAppend(std::move(write.record), write.payload, [](const Result<void>&) {});
  };
  while (sequence < unit_count) ASSERT_OK(start_overwrite());

  const ChunkDescription chunk = DescribeTestChunk(1, kMiB);
  const std::unique_ptr<ChunkWriter> writer = CreateChunk(chunk);
  const Buffer data = MakeChunkData(chunk.id, 0, kMiB);
  writer->WritePiece(0, data, ComputeBlockChecksums(data.view()), [](const Result<void>&) {});
  bool is_sealed = false;
  writer->Seal([&](const Result<void>& result) { is_sealed = result.has_value(); });
  while (!is_sealed && sequence < 2 * unit_count) ASSERT_OK(start_overwrite());
  ASSERT_TRUE(is_sealed);
  EXPECT_OK(VerifyChunk(chunk));
}

TEST_F(ChunkStoreTest, PlannedReadSurvivesDeletionAndReuse) {
  ASSERT_OK(WriteChunk(chunk_));
  const ReadPlan plan = PlanChunkRead(chunk_.id, 0, kBlockSize).value();
  ASSERT_OK(Append(DeleteChunksRecord{.chunks = {chunk_.id}}));
  FillDisk(2, kMiB);
  EXPECT_OK(ReadExtent(plan.extents.at(0)));
}

TEST_F(ChunkStoreTest, DamagedDataOrDescriptionIsAnErrorUntilTheChunkIsWrittenAgain) {
  for (const uint64_t offset : {uint64_t{0}, uint64_t{2 * kMiB + 99}, uint64_t{2 * kMiB + kBlockSize}}) {
    ASSERT_OK(WriteChunk(chunk_));
    EXPECT_OK(VerifyChunk(chunk_));
    const uint64_t last_address =
        PlanChunkRead(chunk_.id, 2 * kMiB, 100).value().extents.at(0).blocks.address;
    image->Corrupt(offset == 0 ? GetAddress(chunk_.id) : last_address + offset - 2 * kMiB);
    EXPECT_ERROR(VerifyChunk(chunk_), ErrorCode::kCorrupt);
    EXPECT_ERROR(ScrubChunk(chunk_.id), ErrorCode::kCorrupt);
  }
}

TEST_F(ChunkStoreTest, UnreadableBlockFailsTheScrub) {
  ASSERT_OK(WriteChunk(chunk_));
  device->SetFaultInjector(
      [address = GetAddress(chunk_.id, kMiB)](DiskOperation operation, uint64_t offset, uint64_t length) {
        return operation == DiskOperation::kRead && offset <= address && address < offset + length;
      });
  EXPECT_ERROR(ScrubChunk(chunk_.id), ErrorCode::kCorrupt);
  EXPECT_FALSE(store->GetFailure());
}

TEST_F(ChunkStoreTest, UnreadableBlockIsSalvagedAroundAndKeptByASealThatLacksIt) {
  ASSERT_OK(WriteChunk(chunk_));
  device->SetFaultInjector([address = GetAddress(chunk_.id, kMiB) + 2 * kChecksumBlockSize](
                               DiskOperation operation, uint64_t offset, uint64_t length) {
    return operation == DiskOperation::kRead && offset <= address && address < offset + length;
  });
  const auto salvage_piece = [&] {
    return WaitForResult<SalvagedPiece>(
               executor,
               [&](auto done) {
                 GetChunks().SalvagePiece(chunk_.id, {kMiB, 2 * kMiB}, kRepairJob, std::move(done));
               })
        .value();
  };
  const ByteRange damaged{kMiB + 2 * kChecksumBlockSize, kMiB + 3 * kChecksumBlockSize};
  EXPECT_EQ(salvage_piece().damaged_ranges, std::vector{damaged});

  auto writer = GetChunks().CreateChunk(chunk_, kRepairJob, 0).value();
  const uint64_t length = GetTestChunkLength(chunk_);
  for (uint64_t offset = 0; offset < length; offset += kMiB)
    writer->MarkLost({offset, std::min(offset + kMiB, length)});
  ASSERT_OK(Seal(*writer));
  writer.reset();
  ASSERT_OK(Open());
  device->SetFaultInjector(nullptr);
  EXPECT_TRUE(GetChunks().FindChunk(chunk_.id)->has_lost_blocks);
  EXPECT_EQ(GetChunks().FindChunk(chunk_.id)->length, length);
  EXPECT_ERROR(ScrubChunk(chunk_.id), ErrorCode::kCorrupt);
  EXPECT_OK(VerifyChunk(chunk_));

  ASSERT_OK(WriteChunk(chunk_));
  EXPECT_TRUE(GetChunks().FindChunk(chunk_.id)->IsWhole());
  EXPECT_OK(ScrubChunk(chunk_.id));
}

TEST_F(ChunkStoreTest, LostIndexPageIsListedAndRepairedOnlyByTheSameContent) {
  ASSERT_OK(WriteChunk(chunk_));
  ASSERT_OK(Open());
  // The page and its parity begin with the range that they cover.
  const std::string header = Encode(uint64_t{0}) + Encode(kMaxFileSize);
  const Buffer disk = image->Read(0, kDiskSize);
  for (size_t address = disk.view().find(header); address != std::string::npos;
       address = disk.view().find(header, address + 1))
    image->Corrupt(address);
  ASSERT_OK(Open());
  EXPECT_ERROR(VerifyChunk(chunk_), ErrorCode::kCorrupt);
  EXPECT_TRUE(GetChunks().FindChunk(chunk_.id)->is_unreadable);
  EXPECT_TRUE(store->ListDamagedObjects(ObjectDamage::kLostPage).empty());
  EXPECT_ERROR(WriteChunk(DescribeTestChunk(1, 100)), ErrorCode::kAlreadyExists);
  ASSERT_OK(WriteChunk(chunk_));
  ASSERT_OK(Open());
  EXPECT_OK(VerifyChunk(chunk_));
}

TEST_F(ChunkStoreTest, DamagedSealIsAReportedLoss) {
  ASSERT_OK(WriteChunk(chunk_));
  ASSERT_OK(WriteChunk(DescribeTestChunk(2, 100)));
  image->Corrupt(image->Read(0, kDiskSize).view().find(Encode(store::GetChunkObject(chunk_.id))));
  ASSERT_OK(Open());
  EXPECT_TRUE(store->HasLostRecords());
  EXPECT_ERROR(VerifyChunk(chunk_), ErrorCode::kNotFound);
  EXPECT_OK(VerifyChunk(DescribeTestChunk(2, 100)));
}

TEST_F(ChunkStoreTest, FailedWriteOrFlushFailsTheSealAndTheStore) {
  for (const DiskOperation failing : {DiskOperation::kWrite, DiskOperation::kFlush}) {
    ASSERT_OK(WriteChunk(DescribeTestChunk(2, 100)));
    device->SetFaultInjector(
        [failing](DiskOperation operation, uint64_t, uint64_t) { return operation == failing; });
    EXPECT_ERROR(WriteChunk(DescribeTestChunk(1, 100)), ErrorCode::kIoError);
    EXPECT_TRUE(store->GetFailure());
    ASSERT_OK(Open());
    EXPECT_FALSE(GetChunks().FindChunk(chunk_.id));
  }
}

}  // namespace
}  // namespace fairfs
