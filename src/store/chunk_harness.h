// Test chunks, and blocking calls to the chunks of a StoreHarness. For tests, fuzzers and tools.
#pragma once

#include "store/chunk_store.h"
#include "store/store_harness.h"

namespace fairfs {

// Describes the first of two copies of `length` bytes. The base and the file both have the id `number`.
inline ChunkDescription DescribeTestChunk(uint64_t number, uint64_t length) {
  const auto set_index = static_cast<uint32_t>(number % 3);
  const uint64_t end = AlignUp(length, kMiB);
  return {.id = {{.index = set_index}, BaseId{number}},
          .file = FileId{number},
          .base = {.id = BaseId{number},
                   .range = {0, end},
                   .end = end,
                   .data_ranges = {{0, length}},
                   .cell_size = kMiB,
                   .sets = {.ring_size = 3, .first_set = set_index, .set_count = 1}}};
}

inline uint64_t GetTestChunkLength(const ChunkDescription& chunk) {
  return ValidateChunkDescription(chunk).value();
}

inline Buffer MakeChunkData(const ChunkId& id, uint64_t offset, uint64_t length) {
  return MakeTestData({offset, length, {Epoch{}, id.base.value}});
}

class ChunkHarness : public StoreHarness {
 public:
  using StoreHarness::StoreHarness;

  ChunkStore& GetChunks() { return store->GetChunks(); }

  Result<void> WritePiece(ChunkWriter& writer, uint64_t offset, const Buffer& data) {
    return WaitForResult<void>(executor, [&](Callback<void> done) {
      writer.WritePiece(offset, data, ComputeBlockChecksums(data.view()), std::move(done));
    });
  }

  Result<void> Seal(ChunkWriter& writer) {
    return WaitForResult<void>(executor, [&](Callback<void> done) { writer.Seal(std::move(done)); });
  }

  Result<void> WriteChunk(const ChunkDescription& chunk, uint64_t stream = 0) {
    const Result<std::unique_ptr<ChunkWriter>> writer = GetChunks().CreateChunk(chunk, JobId{1}, stream);
    FAIRFS_RETURN_IF_ERROR(writer);
    const uint64_t length = GetTestChunkLength(chunk);
    for (uint64_t offset = 0; offset < length; offset += kMaxPieceLength) {
      FAIRFS_RETURN_IF_ERROR(WritePiece(
          **writer, offset, MakeChunkData(chunk.id, offset, std::min(kMaxPieceLength, length - offset))));
    }
    return Seal(**writer);
  }

  Result<ReadPlan> PlanChunkRead(const ChunkId& id, uint64_t offset, uint64_t length) {
    return WaitForResult<ReadPlan>(executor, [&](Callback<ReadPlan> done) {
      GetChunks().PlanChunkRead(id, offset, length, std::move(done));
    });
  }

  Result<ChunkDescription> ScrubChunk(const ChunkId& id) {
    return WaitForResult<ChunkDescription>(executor,
                                           [&](auto done) { GetChunks().ScrubChunk(id, std::move(done)); });
  }

  // Returns the store's error, or kProtocolError unless it has the test data and the description of `chunk`.
  Result<void> VerifyChunk(const ChunkDescription& chunk) {
    const uint64_t length = GetTestChunkLength(chunk);
    for (uint64_t offset = 0; offset < length; offset += kMaxPieceLength) {
      const Buffer expected = MakeChunkData(chunk.id, offset, std::min(kMaxPieceLength, length - offset));
      const Result<ReadPlan> plan = PlanChunkRead(chunk.id, offset, expected.size());
      FAIRFS_RETURN_IF_ERROR(plan);
      std::string bytes;
      for (const PlannedExtent& planned : plan->extents) {
        const Result<Buffer> data = ReadExtent(planned);
        FAIRFS_RETURN_IF_ERROR(data);
        bytes += data->view();
      }
      if (bytes != expected.view() || ListPieceChecksums(*plan) != ComputeBlockChecksums(bytes))
        return MakeError(ErrorCode::kProtocolError, "wrong data at offset {} of {}", offset,
                         FormatChunkId(chunk.id));
    }
    const Result<ChunkDescription> description = WaitForResult<ChunkDescription>(
        executor, [&](auto done) { GetChunks().ReadDescription(chunk.id, kRepairJob, std::move(done)); });
    FAIRFS_RETURN_IF_ERROR(description);
    if (*description == chunk) return {};
    return MakeError(ErrorCode::kProtocolError, "wrong description of {}", FormatChunkId(chunk.id));
  }
};

}  // namespace fairfs
