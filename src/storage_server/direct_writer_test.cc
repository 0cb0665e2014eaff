#include "disk/sparse_device.h"
#include "storage_server/engine_fixture.h"
#include "store/chunk_harness.h"

namespace fairfs {
namespace {

// Four workers each keep 16 pieces of a chunk in flight, on the nearline disk. A seek for each piece would
// leave 28% of its streaming rate.
TEST(DirectWriterTest, InterleavedPiecesOfChunksAreWrittenInLongRuns) {
  constexpr uint64_t kChunkLength = 64 * kMiB;
  constexpr uint64_t kChunkCount = 4;
  const DiskModel model{210 * kMiB, 8ms, 8330us, 8330us};
  ManualExecutor executor;
  EngineFixture fixture(executor, std::make_shared<SparseDevice>(executor, 64 * kGiB), model, {});
  const Buffer piece = Buffer::CopyFrom(std::string(kMaxPieceLength, '\0'));
  const std::vector<uint32_t> checksums = ComputeBlockChecksums(piece.view());
  std::vector<std::unique_ptr<ChunkWriter>> writers;
  std::vector<uint64_t> offsets(kChunkCount);
  uint64_t sealed_count = 0;
  std::function<void(size_t)> write_piece = [&](size_t index) {
    if (offsets[index] == kChunkLength) return;
    writers[index]->WritePiece(offsets[index], piece, checksums, [&, index](const Result<void>& result) {
      EXPECT_OK(result);
      write_piece(index);
    });
    offsets[index] += piece.size();
    if (offsets[index] == kChunkLength)
      writers[index]->Seal([&](const Result<void>& result) { sealed_count += result.has_value(); });
  };
  ChunkStore& chunks = fixture.engine().GetStore().GetChunks();
  while (writers.size() < kChunkCount)
    writers.push_back(
        chunks.CreateChunk(DescribeTestChunk(writers.size() + 1, kChunkLength), JobId{1}, 0).value());
  const TimePoint start_time = executor.GetTime();
  for (size_t count = 0; count < 16 * kChunkCount; ++count) write_piece(count % kChunkCount);
  ASSERT_TRUE(executor.RunUntil([&] { return sealed_count == kChunkCount; }));
  const double fraction = kChunkCount * kChunkLength / ConvertToSeconds(executor.GetTime() - start_time) /
                          model.bandwidth_bytes_per_s;
  RecordProperty("streaming_fraction", std::to_string(fraction));
  EXPECT_GT(fraction, 0.75);
}

// The job always has 128 pieces queued, which take 0.6 s.
TEST(DirectWriterTest, SealsAndShortReadsOfAJobDoNotWaitForItsOtherPieces) {
  constexpr JobId kJob = MakeJobId("ocean");
  ManualExecutor executor;
  EngineFixture fixture(executor, std::make_shared<SparseDevice>(executor, 64 * kGiB),
                        {210 * kMiB, 8ms, 8330us, 8330us}, {});
  const Buffer piece = Buffer::CopyFrom(std::string(kMaxPieceLength, '\0'));
  const std::vector<uint32_t> checksums = ComputeBlockChecksums(piece.view());
  ChunkStore& chunks = fixture.engine().GetStore().GetChunks();
  const auto short_chunk = chunks.CreateChunk(DescribeTestChunk(1, kMiB), kJob, 0).value();
  ASSERT_OK(WaitForResult<void>(
      executor, [&](auto done) { short_chunk->WritePiece(0, piece, checksums, std::move(done)); }));
  const auto long_chunk = chunks.CreateChunk(DescribeTestChunk(2, kGiB), kJob, 0).value();
  uint64_t offset = 0;
  std::function<void()> write_piece = [&] {
    if (offset == kGiB) return;
    long_chunk->WritePiece(std::exchange(offset, offset + kMiB), piece, checksums,
                           [&](const Result<void>&) { write_piece(); });
  };
  for (int count = 0; count < 128; ++count) write_piece();
  executor.RunFor(1s);

  TimePoint start_time = executor.GetTime();
  ASSERT_OK(WaitForResult<void>(executor, [&](auto done) { short_chunk->Seal(std::move(done)); }));
  EXPECT_LT(executor.GetTime() - start_time, 500ms);
  executor.RunFor(100ms);
  start_time = executor.GetTime();
  ASSERT_OK(WaitForResult<Buffer>(executor, [&](auto done) {
    fixture.engine().ScheduleRead(kJob, {kGiB, 4096}, std::move(done));
  }));
  EXPECT_LT(executor.GetTime() - start_time, 50ms);
  EXPECT_LT(offset, kGiB);
}

// On a full disk the cleaner frees a zone only gradually. Overwrites must neither take all of that, nor wait
// for the whole zone.
TEST(DirectWriterTest, ChunksAndOverwritesShareWhatTheCleanerFrees) {
  constexpr uint64_t kUnitSize = 256 * kKiB;
  constexpr ObjectId kObject{GroupId{1}, FileId{1}};
  ManualExecutor executor;
  const auto device = std::make_shared<SparseDevice>(executor, 2 * kGiB);
  ASSERT_OK(WaitForResult<std::unique_ptr<Store>>(executor, [&](auto done) {
    Store::Open(executor, *device, {.zone_size = 32 * kMiB}, std::move(done));
  }));
  EngineFixture fixture(executor, device, {210 * kMiB, 8ms, 8330us, 8330us}, {});
  Store& store = fixture.engine().GetStore();
  const Buffer unit = Buffer::CopyFrom(std::string(kUnitSize, '\0'));
  const uint64_t unit_count = (store.GetUsage().free_bytes - 100 * kMiB) / kUnitSize;
  uint64_t write_count = 0;
  TimePoint last_time = executor.GetTime();
  Duration max_gap{};
  std::function<void()> write_unit = [&] {
    const uint64_t index = write_count < unit_count ? write_count : MixBits(write_count) % unit_count;
    fixture.engine().SubmitWrite({JobId{2}}, /*is_replica=*/false,
                                 EngineFixture::BuildRecord(kObject, index * kUnitSize, unit, ++write_count),
                                 unit, [&](const Result<ServiceReceipt>& receipt) {
                                   EXPECT_OK(receipt);
                                   max_gap = std::max(max_gap, executor.GetTime() - last_time);
                                   last_time = executor.GetTime();
                                   write_unit();
                                 });
  };
  for (int count = 0; count < 16; ++count) write_unit();
  ASSERT_TRUE(executor.RunUntil([&] { return write_count > unit_count * 5 / 4; }, 1h));
  max_gap = {};
  executor.RunFor(10s);
  const Duration max_gap_without_chunk = std::exchange(max_gap, {});
  const auto writer = store.GetChunks().CreateChunk(DescribeTestChunk(1, 64 * kMiB), JobId{1}, 0).value();
  const Buffer piece = Buffer::CopyFrom(std::string(kMaxPieceLength, '\0'));
  for (uint64_t offset = 0; offset < 64 * kMiB; offset += piece.size())
    writer->WritePiece(offset, piece, ComputeBlockChecksums(piece.view()), [](const Result<void>&) {});
  bool is_sealed = false;
  writer->Seal([&](const Result<void>& result) { is_sealed = result.has_value(); });
  EXPECT_TRUE(executor.RunUntil([&] { return is_sealed; }, 200s));
  EXPECT_LT(max_gap, 2 * max_gap_without_chunk);
}

}  // namespace
}  // namespace fairfs
