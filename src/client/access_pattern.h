// Recognizes sequential and strided access by one handle.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/units.h"

namespace fairfs {

class AccessPattern {
 public:
  // Returns the expected distance from `offset` to the next access, or 0 if the pattern is irregular.
  uint64_t RecordAccess(uint64_t offset, uint64_t length) {
    const uint64_t stride = offset > last_offset_ ? offset - last_offset_ : 0;
    const bool is_sequential = offset == last_end_ && offset != 0;
    const uint64_t expected = is_sequential ? length : stride == last_stride_ ? stride : 0;
    last_offset_ = offset;
    last_end_ = offset + length;
    last_stride_ = stride;
    return expected;
  }

 private:
  uint64_t last_offset_ = 0;
  uint64_t last_end_ = 0;
  uint64_t last_stride_ = 0;
};

// Measures how fast the offsets of one handle grow.
class OffsetRate {
 public:
  // Returns the distance by which they should grow in `lead_time`.
  uint64_t PredictAdvance(uint64_t offset, TimePoint now, Duration lead_time) {
    if (offset < start_offset_ || now - start_time_ > kMaxInterval) {
      start_offset_ = offset;
      start_time_ = now;
    }
    const double fraction =
        ConvertToSeconds(lead_time) / ConvertToSeconds(std::max(now - start_time_, lead_time));
    return static_cast<uint64_t>(static_cast<double>(offset - start_offset_) * fraction);
  }

 private:
  static constexpr Duration kMaxInterval = 1s;

  uint64_t start_offset_ = UINT64_MAX;
  TimePoint start_time_;
};

}  // namespace fairfs
