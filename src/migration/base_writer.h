// Reads, encodes and uploads the chunks of one attempt.
#pragma once

#include "migration/chunk_upload.h"
#include "migration/segment_reader.h"

namespace fairfs {

// It works in batches. A batch is one range of offsets in all chunks of a code set, about a cell long, so
// that each disk gets a long run. Must outlive its operation, as must its arguments.
class BaseWriter {
 public:
  // `chunk_disks` is parallel to BaseMap::ListChunks. Adds to `encoded_bytes` as it goes.
  BaseWriter(WorkerContext& context, SegmentReader& reader, const AttemptRecord& attempt,
             std::vector<DiskId> chunk_disks, uint64_t stream, bool may_reclaim_trash,
             uint64_t& encoded_bytes);

  // Returns CommitAttemptRequest::incarnations once every chunk is durable.
  Coroutine WriteChunks(Callback<std::vector<uint64_t>> done);

 private:
  struct Chunk {
    ChunkId id;
    uint64_t length = 0;
    std::unique_ptr<ChunkUpload> upload;
  };
  using Pieces = std::vector<std::vector<CodedPiece>>;  // By member, and then in order of offset.

  Coroutine WriteSet(std::span<const Chunk> chunks, Callback<void> done);
  // Writes one batch after another from `next_offset` on, each as long as the job's memory allows.
  Coroutine WriteBatches(std::span<const Chunk> chunks, uint64_t& next_offset, Callback<void> done);
  static uint64_t CountChunkRangeBytes(std::span<const Chunk> chunks, ByteRange range);
  Coroutine WriteBatch(std::span<const Chunk> chunks, ByteRange range, Callback<void> done);
  void ReadBatch(std::span<const Chunk> chunks, ByteRange range, Pieces& pieces, Callback<void> done);
  void EncodeRow(size_t row, Pieces& pieces, Callback<void> done);

  WorkerContext& context_;
  SegmentReader& reader_;
  const BaseMap map_;
  const ErasureCode code_;
  const JobId job_;
  uint64_t& encoded_bytes_;
  std::vector<Chunk> chunks_;  // In the order of BaseMap::ListChunks.
};

}  // namespace fairfs
