#include "replication/partial_units.h"

namespace fairfs {
namespace {

// Longer than a writer waits for the move of another unit that a full disk has refused.
constexpr Duration kUnitTimeout = 5s;
constexpr size_t kMaxUnitCount = 4096;

}  // namespace

void PartialUnits::RecordWrite(const Key& unit, uint64_t size, uint64_t new_remainder_bytes, TimePoint now) {
  const auto position = entries_.find(unit);
  if (position == entries_.end()) {
    if (new_remainder_bytes == 0 || entries_.size() >= kMaxUnitCount) return;
    entries_[unit] = {new_remainder_bytes, now};
    remainder_bytes_ += new_remainder_bytes;
    return;
  }
  Entry& entry = position->second;
  const uint64_t filled_bytes = std::min(size, entry.remainder_bytes);
  remainder_bytes_ -= filled_bytes;
  entry = {entry.remainder_bytes - filled_bytes, now};
  if (entry.remainder_bytes == 0) entries_.erase(position);
}

void PartialUnits::RemoveExpiredUnits(TimePoint now) {
  absl::erase_if(entries_, [&](const auto& entry) {
    const bool is_expired = now - entry.second.write_time >= kUnitTimeout;
    if (is_expired) remainder_bytes_ -= entry.second.remainder_bytes;
    return is_expired;
  });
}

}  // namespace fairfs
