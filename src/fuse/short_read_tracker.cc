#include "fuse/short_read_tracker.h"

#include <unistd.h>

#include <algorithm>

#include "fuse/large_requests.h"

namespace fairfs {
namespace {

constexpr uint64_t kDefaultRequestPageCount = 256;
constexpr size_t kMaxShortReadCount = 4096;
constexpr size_t kMaxSequenceCount = 1024;
// One call reads less than 2 GiB.
constexpr size_t kMaxSequenceLength = 2100;

}  // namespace

void ShortReadTracker::RecordReply(const Read& read, uint64_t count, bool (*may_use_ring)(uint32_t)) {
  const uint64_t page_size = getpagesize();
  has_large_requests_ |= read.size > kDefaultRequestPageCount * page_size;
  // A buffer that starts within a page shortens the request.
  const uint64_t min_full_size =
      (has_large_requests_ ? kMaxRequestDataSize : kDefaultRequestPageCount * page_size) - page_size + 1;
  const bool is_full_size = read.size >= min_full_size;
  std::vector<uint64_t> offsets;
  if (auto node = sequences_.extract(read.thread_id); node && node.mapped().end == read.offset)
    offsets = std::move(node.mapped().offsets);
  if (count == read.size) {
    if (!is_full_size) return;
    if (offsets.size() >= kMaxSequenceLength) offsets.erase(offsets.begin());
    if (sequences_.size() >= kMaxSequenceCount) sequences_.erase(sequences_.begin());
    offsets.push_back(read.offset);
    sequences_[read.thread_id] = {std::move(offsets), read.offset + count};
    return;
  }
  const bool may_be_split = is_full_size || !offsets.empty();
  if (count != 0) offsets.push_back(read.offset);
  if (offsets.empty() || (may_be_split && !may_use_ring(read.thread_id))) return;
  if (short_reads_.size() >= kMaxShortReadCount) short_reads_.pop_front();
  const uint64_t remaining_size = read.size - count;
  short_reads_.push_back({read.thread_id, std::move(offsets), std::min(remaining_size, min_full_size),
                          is_full_size ? UINT64_MAX : remaining_size});
}

void ShortReadTracker::EraseShortRead(const Read& read) {
  if (const auto found = FindShortRead(read); found != short_reads_.end()) short_reads_.erase(found);
}

std::deque<ShortReadTracker::ShortRead>::const_iterator ShortReadTracker::FindShortRead(
    const Read& read) const {
  return std::ranges::find_if(short_reads_, [&](const ShortRead& earlier) {
    return earlier.thread_id == read.thread_id && read.size >= earlier.min_size &&
           read.size <= earlier.max_size && std::ranges::binary_search(earlier.offsets, read.offset);
  });
}

}  // namespace fairfs
