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

}  // namespace
}  // namespace fairfs
