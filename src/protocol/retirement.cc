#include "protocol/retirement.h"

#include <algorithm>

namespace fairfs {

bool IsReopened(const BaseRecord& base, uint64_t offset) {
  return !base.reopenings.empty() && base.reopenings.back().begin <= offset;
}

bool IsRetired(const BaseRecord& base, ByteRange range) {
  return base.range.begin <= range.begin && range.end <= base.retired_end && !IsReopened(base, range.begin);
}

bool MayHaveLostWrites(const BaseRecord& base, ByteRange range, uint64_t lost_version) {
  if (lost_version == 0) return false;
  if (range.end > base.retired_end) return base.map_version <= lost_version;
  return std::ranges::any_of(base.reopenings, [&](const BaseReopening& reopening) {
    return reopening.begin <= range.begin && reopening.map_version <= lost_version;
  });
}

void ReopenBase(BaseRecord& base, uint64_t offset, uint64_t map_version) {
  if (IsReopened(base, offset)) return;
  const uint64_t begin = base.reopenings.empty() ? AlignDown(offset, kMaxStripeUnit) : base.range.begin;
  base.reopenings.push_back({begin, map_version});
}

}  // namespace fairfs
