#include "storage_server/read_cache.h"

#include <algorithm>
#include <cstring>

namespace fairfs {
namespace {

constexpr uint64_t kMaxSmallChunkLength = 32 * kKiB;

// A short chunk of a long read would keep the whole buffer in memory.
bool IsSmall(const Chunk& chunk) { return chunk.buffer->data.size() <= kMaxSmallChunkLength; }

}  // namespace

void ReadCache::PinRange(DiskRange range, uint64_t max_chunk_length, bool is_private, ChunkList& chunks) {
  uint64_t address = AlignDown(range.address, BlockDevice::kBlockSize);
  const uint64_t end = AlignUp(range.address + range.length, BlockDevice::kBlockSize);
  while (address < end) {
    const auto next = is_private ? chunks_.end() : chunks_.upper_bound(address);
    std::shared_ptr<Chunk> chunk;
    if (next != chunks_.end() && next->second->range.address <= address) {
      chunk = next->second;
      if (chunk->is_linked()) UnlinkChunk(*chunk);
    } else if (is_private && !chunks.empty() && chunks.back()->range.address <= address &&
               address < chunks.back()->end()) {
      chunk = chunks.back();  // Tiny extents share a device block.
    } else {
      const uint64_t limit = next == chunks_.end() ? end : std::min(end, next->second->range.address);
      chunk = std::make_shared<Chunk>();
      chunk->range = {address, std::min(limit - address, max_chunk_length)};
      chunk->prepaid_bytes = chunk->range.length;
      chunk->is_indexed = !is_private;
      used_bytes_ += chunk->range.length;
      if (!is_private) chunks_.emplace_hint(next, chunk->end(), chunk);
    }
    ++chunk->pin_count;
    address = chunk->end();
    chunks.push_back(std::move(chunk));
  }
  Evict(0, 0);
}

void ReadCache::Unpin(const ChunkList& chunks) {
  for (const auto& chunk : chunks) {
    if (--chunk->pin_count != 0) continue;
    if (chunk->is_indexed && chunk->state == Chunk::State::kReady) {
      LinkChunk(*chunk);
    } else {
      DropChunk(*chunk);
    }
  }
  Evict(0, 0);
}

void ReadCache::Fill(const ChunkList& chunks, uint64_t address, const Buffer& data) {
  const auto buffer = std::make_shared<ReadBuffer>(ReadBuffer{address, data});
  used_bytes_ += data.size();
  for (const auto& chunk : chunks) {
    used_bytes_ -= chunk->range.length;
    chunk->state = Chunk::State::kReady;
    chunk->buffer = buffer;
  }
}

void ReadCache::Invalidate(DiskRange range) {
  auto entry = chunks_.upper_bound(range.address);
  while (entry != chunks_.end() && entry->second->range.address < range.address + range.length) {
    const std::shared_ptr<Chunk> chunk = std::move(entry->second);
    entry = chunks_.erase(entry);
    chunk->is_indexed = false;
    if (chunk->is_linked()) {
      UnlinkChunk(*chunk);
      DropChunk(*chunk);
    }
  }
}

bool ReadCache::Evict(uint64_t length, uint64_t protected_bytes) {
  while (used_bytes_ + length > capacity_bytes_ + extra_bytes_) {
    const bool is_small_evicted = large_chunks_.empty() || small_bytes_ > capacity_bytes_ / 2;
    LruList& list = is_small_evicted ? small_chunks_ : large_chunks_;
    if (is_small_evicted && small_bytes_ <= protected_bytes) return false;
    Chunk& chunk = list.front();
    UnlinkChunk(chunk);
    DropChunk(chunk);
  }
  return true;
}

void ReadCache::ExpireLargeChunks() {
  while (!large_chunks_.empty() && large_chunks_.front().release_period < period_) {
    Chunk& chunk = large_chunks_.front();
    UnlinkChunk(chunk);
    DropChunk(chunk);
  }
  ++period_;
}

void ReadCache::LinkChunk(Chunk& chunk) {
  chunk.release_period = period_;
  (IsSmall(chunk) ? small_chunks_ : large_chunks_).push_back(chunk);
  if (IsSmall(chunk)) small_bytes_ += chunk.range.length;
}

void ReadCache::UnlinkChunk(Chunk& chunk) {
  LruList& list = IsSmall(chunk) ? small_chunks_ : large_chunks_;
  list.erase(list.iterator_to(chunk));
  if (IsSmall(chunk)) small_bytes_ -= chunk.range.length;
}

void ReadCache::DropChunk(Chunk& chunk) {
  if (!chunk.buffer) {
    used_bytes_ -= chunk.range.length;
  } else if (chunk.buffer.use_count() == 1) {
    used_bytes_ -= chunk.buffer->data.size();
  }
  chunk.buffer.reset();
  chunk.state = Chunk::State::kFailed;  // So a read queue that still lists the chunk skips it.
  if (std::exchange(chunk.is_indexed, false)) chunks_.erase(chunk.end());
}

Buffer GatherRange(std::span<const std::shared_ptr<Chunk>> chunks, DiskRange range) {
  const std::shared_ptr<ReadBuffer>& first = chunks.front()->buffer;
  if (std::ranges::all_of(chunks, [&](const auto& chunk) { return chunk->buffer == first; })) {
    return first->data.Slice(range.address - first->address, range.length);
  }
  Buffer data = Buffer::Allocate(range.length);
  for (const auto& chunk : chunks) {
    const uint64_t begin = std::max(range.address, chunk->range.address);
    const uint64_t end = std::min(range.address + range.length, chunk->end());
    std::memcpy(data.data() + (begin - range.address),
                chunk->buffer->data.data() + (begin - chunk->buffer->address), end - begin);
  }
  return data;
}

}  // namespace fairfs
