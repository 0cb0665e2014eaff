#include "storage_server/read_queue.h"

namespace fairfs {
namespace {

// The sweep restarts if a chunk behind it has been demanded for this long, but not more often than this.
// Readers that begin another pass early thus wait for the others, with which they share the log.
constexpr Duration kRestartAge = 700ms;
// Likewise, it jumps to a chunk ahead of it. A stream at lower addresses could hold it back indefinitely.
constexpr Duration kJumpAge = 300ms;
// Processes that read back what they wrote concurrently advance through the log together, as long as the
// sweep returns this often for those that are up to this far behind it.
constexpr Duration kRewindInterval = 30ms;
constexpr uint64_t kMaxRewindDistance = 128 * kMiB;
// Beyond this age, chunks are served in arrival order.
constexpr Duration kMaxSortedAge = 1s;
// In a turn of the deadline, the chunks that directly follow the oldest one are served for this long.
constexpr Duration kMaxUnsortedRunTime = 40ms;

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

void ReadQueue::RewindSweep(TimePoint now) {
  rewind_time_ = now;
  const auto first = chunks_.lower_bound(sweep_address_ - std::min(sweep_address_, kMaxRewindDistance));
  const auto is_demanded = [](const auto& entry) {
    return entry.second->state == Chunk::State::kQueued && !entry.second->waiters.empty();
  };
  if (std::any_of(first, chunks_.lower_bound(sweep_address_), is_demanded)) sweep_address_ = first->first;
}

ChunkList ReadQueue::PopBatch(TimePoint now, uint64_t max_length, uint64_t max_gap, bool is_sorted,
                              bool has_deadline) {
  // Reads that follow the previous one need no seek now, and would each need one later.
  if (!is_sorted && max_length != 0 && now - jump_time_ < kMaxUnsortedRunTime &&
      FindQueued({sweep_address_, max_gap + 1}))
    return PopBatchAt(sweep_address_, max_length, max_gap);
  if (now - std::max({jump_time_, restart_time_, rewind_time_}) > kRewindInterval) RewindSweep(now);
  if (const TimePoint oldest_time = GetOldestDemandTime(); oldest_time != TimePoint::max()) {
    const uint64_t oldest_address = demands_.front().second->range.address;
    if (!is_sorted || (has_deadline && now - oldest_time > kMaxSortedAge)) {
      if (!is_sorted) jump_time_ = now;
      sweep_address_ = oldest_address;
    } else if (oldest_address < sweep_address_ && now - std::max(oldest_time, restart_time_) > kRestartAge) {
      sweep_address_ = 0;
      restart_time_ = now;
    } else if (oldest_address > sweep_address_ && now - std::max(oldest_time, jump_time_) > kJumpAge) {
      sweep_address_ = oldest_address;
      jump_time_ = now;
    }
  }
  return PopBatchAt(sweep_address_, max_length, max_gap);
}

const Chunk* ReadQueue::FindQueued(DiskRange range) {
  const auto entry = SkipFinished(chunks_.lower_bound(range.address));
  return entry == chunks_.end() || entry->first - range.address >= range.length ? nullptr
                                                                                : entry->second.get();
}

ChunkList ReadQueue::PopBatchAt(uint64_t address, uint64_t max_length, uint64_t max_gap) {
  auto entry = SkipFinished(chunks_.lower_bound(address));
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
