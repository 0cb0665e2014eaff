// Decides which requests of one file handle obey their job's minimum latency.
#pragma once

#include <cstdint>

#include "common/units.h"

namespace fairfs {

// A job's minimum latency slows the handles whose requests would otherwise gather at its bottleneck disks. A
// handle that does not use those disks, or no longer does, must keep its rate. Performs no I/O.
class RequestPacer {
 public:
  // Records a request that its disks served in `latency`. Returns true if it obeys the minimum latency.
  bool RecordRequest(Duration latency);

 private:
  uint64_t fast_request_count_ = 0;  // Since the latest slow one.
  // A moving average of the number of requests from one slow request to the next, or 0 before the first.
  double mean_interval_ = 0;
};

}  // namespace fairfs
