// The ranges of one disk that have recently had a write with WriteRequest::is_unannounced.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "protocol/storage_messages.h"

namespace fairfs {

// Only in memory. Each file has one range for each period, which covers all of its writes.
class UnannouncedWriteTable {
 public:
  void Record(FileId file, ByteRange range, TimePoint now) {
    ForgetOldPeriods(now);
    ByteRange& recorded = ranges_[0].try_emplace(file, range).first->second;
    recorded = {std::min(recorded.begin, range.begin), std::max(recorded.end, range.end)};
  }

  bool HasOverlap(FileId file, ByteRange range, TimePoint now) {
    ForgetOldPeriods(now);
    return std::ranges::any_of(ranges_, [&](const auto& ranges) {
      const auto entry = ranges.find(file);
      return entry != ranges.end() && entry->second.begin < range.end && range.begin < entry->second.end;
    });
  }

 private:
  // Within this time, the leader has notified the holders in place of a silent writer, or given up on them.
  static constexpr Duration kPeriod = 5s;

  void ForgetOldPeriods(TimePoint now) {
    const int64_t elapsed_count = now.time_since_epoch() / kPeriod - period_index_;
    for (int64_t count = 0; count < std::min<int64_t>(elapsed_count, 2); ++count)
      ranges_[1] = std::exchange(ranges_[0], {});
    period_index_ += elapsed_count;
  }

  std::array<absl::flat_hash_map<FileId, ByteRange>, 2> ranges_;  // The first is the newer.
  int64_t period_index_ = 0;
};

}  // namespace fairfs
