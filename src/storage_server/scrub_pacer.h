// Spreads one pass over a disk's data across the scrub's period.
#pragma once

#include <algorithm>
#include <optional>

#include "common/units.h"

namespace fairfs {

inline constexpr Duration kIdleScrubDelay = 10s;

constexpr Duration GetFirstScrubDelay(Duration period) { return std::min<Duration>(5min, period / 20); }

class ScrubPacer {
 public:
  // Returns how long to wait after `byte_count` of `total_bytes` have been verified. The time that the reads
  // took counts, so a scrub that has fallen behind on a busy disk catches up.
  Duration Advance(uint64_t byte_count, uint64_t total_bytes, Duration period, TimePoint now) {
    constexpr double kPassFraction = 0.9;  // Of the period.
    // A nearly empty disk is scrubbed more often, so that the delay between reads stays short.
    constexpr double kMinBytesPerSecond = 256 * kKiB;
    // A small read costs a seek. That rate still allows 10 million of them in a month.
    constexpr uint64_t kMinCost = 64 * kKiB;
    const double bytes_per_second = std::max(
        kMinBytesPerSecond, static_cast<double>(total_bytes) / (kPassFraction * ConvertToSeconds(period)));
    due_time_ = std::max(due_time_.value_or(now), now - period) +
                ConvertFromSeconds(static_cast<double>(std::max(byte_count, kMinCost)) / bytes_per_second);
    return std::max(*due_time_, now) - now;
  }

  // Forgets the backlog, because there is nothing to scrub.
  void Reset() { due_time_.reset(); }

 private:
  std::optional<TimePoint> due_time_;
};

}  // namespace fairfs
