// The disk ranges that are cached, being read or about to be read, keyed by disk address.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list.hpp>
#include <memory>
#include <span>

#include "store/store.h"

namespace fairfs {

struct PendingRead;

// The result of one device read. Its chunks share it, so it is freed only with the last of them.
struct ReadBuffer {
  uint64_t address = 0;
  Buffer data;
};

// A block-aligned range of the disk that is read in one piece.
struct Chunk : boost::intrusive::list_base_hook<> {
  enum class State : uint8_t { kQueued, kInFlight, kReady, kFailed };

  DiskRange range;
  State state = State::kQueued;
  bool is_indexed = false;
  uint64_t release_period = 0;  // The number of ExpireLargeChunks calls before it was last unpinned.
  uint32_t pin_count = 0;       // The requests, read-ahead and device reads that need the chunk.
  uint32_t prepaid_bytes = 0;   // Charged with the device read, and not yet claimed by a request.
  std::shared_ptr<ReadBuffer> buffer;
  absl::InlinedVector<PendingRead*, 1> waiters;

  uint64_t end() const { return range.address + range.length; }
};

using ChunkList = absl::InlinedVector<std::shared_ptr<Chunk>, 2>;

// The log never changes an address without calling Invalidate, so the cache is always coherent. Small and
// large chunks have separate LRU lists, so that a stream does not evict popular small blocks.
class ReadCache {
 public:
  explicit ReadCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  uint64_t used_bytes() const { return used_bytes_; }
  // Announced ranges of chunks pin `byte_count` bytes. The capacity grows by that, to at most twice its size.
  void SetAnnouncedBytes(uint64_t byte_count) { extra_bytes_ = std::min(byte_count, capacity_bytes_); }

  // Appends pinned chunks that cover `range` to `chunks`, in order. Missing parts get new queued chunks of
  // at most `max_chunk_length` bytes. If `is_private`, all chunks are new and are never cached.
  void PinRange(DiskRange range, uint64_t max_chunk_length, bool is_private, ChunkList& chunks);
  void Unpin(const ChunkList& chunks);
  // Makes the pinned `chunks` ready. `data` was read at `address` and covers them all.
  void Fill(const ChunkList& chunks, uint64_t address, const Buffer& data);
  // Later requests for the range read the disk again. Pinned chunks remain valid for their holders.
  void Invalidate(DiskRange range);
  // Evicts the large chunks that have been unused since before the previous call. Processes that read the
  // same data do so at about the same time, and otherwise streamed data only holds memory.
  void ExpireLargeChunks();
  // Evicts unpinned chunks until `length` bytes of read-ahead fit. Returns false if they do not. Read-ahead
  // leaves some of the capacity free for requests, and some to small chunks.
  bool MakeRoom(uint64_t length) { return Evict(length + capacity_bytes_ / 32, capacity_bytes_ / 8); }

 private:
  using LruList = boost::intrusive::list<Chunk>;

  // Returns true once `length` bytes are free. Keeps `protected_bytes` of small chunks.
  bool Evict(uint64_t length, uint64_t protected_bytes);
  void LinkChunk(Chunk& chunk);
  void UnlinkChunk(Chunk& chunk);
  // Removes an unpinned, unlinked chunk and releases its memory.
  void DropChunk(Chunk& chunk);

  const uint64_t capacity_bytes_;
  uint64_t extra_bytes_ = 0;
  uint64_t used_bytes_ = 0;  // Buffers, and the lengths of chunks that have none yet.
  uint64_t small_bytes_ = 0;
  uint64_t period_ = 0;
  absl::btree_map<uint64_t, std::shared_ptr<Chunk>> chunks_;  // By end address.
  LruList small_chunks_;
  LruList large_chunks_;
};

// Returns the bytes of `range`, which the ready `chunks` cover. Copies only if it spans buffers.
Buffer GatherRange(std::span<const std::shared_ptr<Chunk>> chunks, DiskRange range);

}  // namespace fairfs
