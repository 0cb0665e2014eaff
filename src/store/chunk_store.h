// The immutable chunks of erasure-coded data on one disk. See docs/disk-format.md and journal/chunk-store.md.
#pragma once

#include "protocol/chunk_messages.h"
#include "store/store.h"

namespace fairfs {

// Writes one chunk. Destroying it before Seal abandons the chunk, as a crash does. It may outlive the store,
// but must not be used then. Callbacks are never invoked before the call returns.
class ChunkWriter {
 public:
  virtual ~ChunkWriter() = default;

  // Pieces may come in any order, and more than once. Fails with kCorrupt if `data` does not match
  // `checksums`, and with kAlreadyExists if it differs from an earlier piece. `done` does not imply
  // durability.
  virtual void WritePiece(uint64_t offset, Buffer data, std::vector<uint32_t> checksums,
                          Callback<void> done) = 0;
  // Records that the data of `range`, which is aligned like a piece, cannot be recovered. Reads of it fail,
  // unless a stored copy of the chunk has those blocks: the seal keeps them, as a read error may be
  // transient.
  virtual void MarkLost(ByteRange range) = 0;
  // Requires that each byte is written or lost. Makes the chunk durable and visible, atomically,
  // and may be repeated. Replaces a stored chunk with the same content, which repairs damage, and fails with
  // kAlreadyExists if the content differs.
  virtual void Seal(Callback<void> done) = 0;
};

struct SalvagedPiece {
  Buffer data;
  std::vector<uint32_t> checksums;
  std::vector<ByteRange> damaged_ranges;  // As in ReadChunkReply.
};

// A chunk exists from its seal until a DeleteChunksRecord. Reads fail with kNotFound if it is absent, and
// with kCorrupt if it is damaged. Not thread-safe.
class ChunkStore {
 public:
  virtual ~ChunkStore() = default;

  // Reserves the space, or fails with kNoSpace. As with Store::CanAppend, that includes the reserve for
  // repairs. The writes take `job`'s turns. Chunks of one `stream` share zones, so it should stand for data
  // that will be deleted together: the file if that fills several zones of the disk, and otherwise the job.
  virtual Result<std::unique_ptr<ChunkWriter>> CreateChunk(const ChunkDescription& description, JobId job,
                                                           uint64_t stream) = 0;

  // These use only memory.
  virtual std::optional<ChunkSummary> FindChunk(const ChunkId& id) const = 0;
  virtual std::vector<ChunkSummary> ListChunks(const ChunkId& first, size_t max_count) const = 0;

  // The extents of the plan cover the whole piece. Invokes `done` before it returns unless it must read the
  // index.
  virtual void PlanChunkRead(const ChunkId& id, uint64_t offset, uint64_t length,
                             Callback<ReadPlan> done) = 0;
  // Returns the blocks of a piece that are intact. It takes up to two reads for each unreadable block.
  virtual void SalvagePiece(const ChunkId& id, ByteRange range, JobId job, Callback<SalvagedPiece> done) = 0;
  virtual void ReadDescription(const ChunkId& id, JobId job, Callback<ChunkDescription> done) = 0;
  // Reads and verifies the whole chunk.
  virtual void VerifyChunk(const ChunkId& id, JobId job, Callback<ChunkDescription> done) = 0;
  void ScrubChunk(const ChunkId& id, Callback<ChunkDescription> done) {
    VerifyChunk(id, kScrubJob, std::move(done));
  }
};

// Returns the stored checksums of a result of PlanChunkRead.
std::vector<uint32_t> ListPieceChecksums(const ReadPlan& plan);

}  // namespace fairfs
