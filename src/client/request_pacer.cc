#include "client/request_pacer.h"

#include <algorithm>
#include <utility>

namespace fairfs {
namespace {

// A request with this latency has waited at a bottleneck.
constexpr Duration kSlowLatency = 850ms;
// A handle has left the bottleneck after this many mean intervals without a slow request. If its requests go
// to random disks, 2% of the intervals are longer.
constexpr double kPacedIntervalCount = 4;
constexpr double kMaxInterval = 64;
constexpr double kAveragedIntervalCount = 3;

}  // namespace

bool RequestPacer::RecordRequest(Duration latency) {
  if (latency < kSlowLatency)
    return static_cast<double>(++fast_request_count_) < kPacedIntervalCount * mean_interval_;
  const double interval =
      std::min(static_cast<double>(std::exchange(fast_request_count_, 0) + 1), kMaxInterval);
  mean_interval_ += (interval - mean_interval_) / (mean_interval_ == 0 ? 1 : kAveragedIntervalCount);
  return true;
}

}  // namespace fairfs
