#include "storage_server/read_queue.h"

namespace fairfs {
namespace {

// The sweep jumps to a chunk that has been demanded for this long, but not more often than this.
constexpr Duration kOverdueAge = 250ms;
// Beyond this age, chunks are served in arrival order.
constexpr Duration kMaxSortedAge = 1s;

}  // namespace

void ReadQueue::Push(const std::shared_ptr<Chunk>& chunk, bool is_demanded, TimePoint now) {
  if (is_demanded) demands_.emplace_back(now, chunk);
  auto [entry, end] = chunks_.equal_range(chunk->range.address);
  for (; entry != end; ++entry) {
    if (entry->second == chunk) return;
  }
  chunks_.emplace_hint(end, chunk->range.address, chunk);
  queued_bytes_ += chunk->range.length;
}

bool ReadQueue::HasChunks() {
  const auto first = SkipFinished(chunks_.begin());
  if (first != chunks_.end()) return true;
  demands_.clear();
  return false;
}

const Chunk* ReadQueue::GetOldestDemand() {
  while (!demands_.empty() && demands_.front().second->state != Chunk::State::kQueued) demands_.pop_front();
  return demands_.empty() ? nullptr : demands_.front().second.get();
}

TimePoint ReadQueue::GetOldestDemandTime() {
  return GetOldestDemand() == nullptr ? TimePoint::max() : demands_.front().first;
}

ChunkList ReadQueue::PopBatch(TimePoint now, uint64_t max_length, uint64_t max_gap, bool is_sorted) {
  if (const TimePoint oldest_time = GetOldestDemandTime(); oldest_time != TimePoint::max()) {
    if (!is_sorted || now - oldest_time > kMaxSortedAge ||
        now - std::max(oldest_time, last_jump_time_) > kOverdueAge) {
      sweep_address_ = demands_.front().second->range.address;
      last_jump_time_ = now;
    }
  }
  auto entry = SkipFinished(chunks_.lower_bound(sweep_address_));
  if (entry == chunks_.end()) entry = SkipFinished(chunks_.begin());

  ChunkList batch;
  const uint64_t begin = entry->first;
  do {
    sweep_address_ = entry->second->end();
    batch.push_back(entry->second);
    entry = SkipFinished(EraseEntry(entry));
  } while (entry != chunks_.end() && entry->first >= sweep_address_ &&
           entry->first - sweep_address_ <= max_gap && entry->second->end() - begin <= max_length);
  return batch;
}

ReadQueue::ChunkMap::iterator ReadQueue::EraseEntry(ChunkMap::iterator entry) {
  queued_bytes_ -= entry->second->range.length;
  return chunks_.erase(entry);
}

ReadQueue::ChunkMap::iterator ReadQueue::SkipFinished(ChunkMap::iterator entry) {
  while (entry != chunks_.end() && entry->second->state != Chunk::State::kQueued) entry = EraseEntry(entry);
  return entry;
}

}  // namespace fairfs
