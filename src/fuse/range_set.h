// A set of byte offsets, stored as disjoint ranges.
#pragma once

#include <algorithm>
#include <map>

#include "protocol/layout.h"

namespace fairfs {

inline constexpr ByteRange kWholeFile{0, UINT64_MAX};

constexpr ByteRange Intersect(ByteRange first, ByteRange second) {
  return {std::max(first.begin, second.begin), std::min(first.end, second.end)};
}

constexpr bool DoOverlap(ByteRange first, ByteRange second) {
  const ByteRange common = Intersect(first, second);
  return common.begin < common.end;
}

class RangeSet {
 public:
  bool IsEmpty() const { return ends_.empty(); }

  uint64_t GetByteCount() const { return byte_count_; }

  bool Overlaps(ByteRange range) const {
    const auto next = ends_.lower_bound(range.end);
    return range.begin < range.end && next != ends_.begin() && std::prev(next)->second > range.begin;
  }

  void Insert(ByteRange range) {
    if (range.begin >= range.end) return;
    auto next = ends_.upper_bound(range.end);
    while (next != ends_.begin() && std::prev(next)->second >= range.begin) {
      range = {std::min(range.begin, std::prev(next)->first), std::max(range.end, std::prev(next)->second)};
      byte_count_ -= std::prev(next)->second - std::prev(next)->first;
      ends_.erase(std::prev(next));
    }
    byte_count_ += range.end - range.begin;
    ends_.emplace_hint(next, range.begin, range.end);
  }

  void Erase(ByteRange range) {
    while (Overlaps(range)) {
      const auto node = ends_.extract(std::prev(ends_.lower_bound(range.end)));
      byte_count_ -= std::min(node.mapped(), range.end) - std::max(node.key(), range.begin);
      if (node.key() < range.begin) ends_.emplace(node.key(), range.begin);
      if (node.mapped() > range.end) ends_.emplace(range.end, node.mapped());
    }
  }

  // The end of each range, by its beginning.
  const std::map<uint64_t, uint64_t>& ranges() const { return ends_; }

 private:
  std::map<uint64_t, uint64_t> ends_;
  uint64_t byte_count_ = 0;
};

}  // namespace fairfs
