// The implementation of ChunkStore.
#pragma once

#include "store/chunk_writer.h"

namespace fairfs::store {

class LogChunkStore final : public ChunkStore {
 public:
  explicit LogChunkStore(ChunkContext context) : context_(context) {}

  Result<std::unique_ptr<ChunkWriter>> CreateChunk(const ChunkDescription& description, JobId job,
                                                   uint64_t stream) override {
    return CreateChunkWriter(context_, description, job, stream);
  }
  std::optional<ChunkSummary> FindChunk(const ChunkId& id) const override;
  std::vector<ChunkSummary> ListChunks(const ChunkId& first, size_t max_count) const override;
  void PlanChunkRead(const ChunkId& id, uint64_t offset, uint64_t length, Callback<ReadPlan> done) override;
  void SalvagePiece(const ChunkId& id, ByteRange range, JobId job, Callback<SalvagedPiece> done) override {
    ReadIntactBlocks(id, range, job, std::move(done));
  }
  void ReadDescription(const ChunkId& id, JobId job, Callback<ChunkDescription> done) override;
  void VerifyChunk(const ChunkId& id, JobId job, Callback<ChunkDescription> done) override;

 private:
  Result<ChunkSummary> GetSummary(const ChunkId& id) const;
  // Plans a range of the chunk's object.
  void PlanObjectRead(const ChunkId& id, ByteRange range, Callback<ReadPlan> done);
  // Returns the verified data of the plan's extents, without gaps.
  Coroutine ReadExtents(JobId job, ReadPlan plan, Callback<std::string> done);
  Coroutine ReadIntactBlocks(ChunkId id, ByteRange range, JobId job, Callback<SalvagedPiece> done);
  Coroutine InspectChunk(ChunkId id, JobId job, bool is_data_verified, Callback<ChunkDescription> done);

  const ChunkContext context_;
};

}  // namespace fairfs::store
