// A time on the monotonic clock of one run of a server. No wall clock affects it.
#pragma once

#include <cstdint>

#include "protocol/timings.h"

namespace fairfs {

struct ClockReading {
  uint64_t clock_id = 0;  // Random. Zero is no clock.
  TimePoint time;
};

// Extrapolates another process's clock from a reading.
class RemoteClock {
 public:
  RemoteClock() = default;
  RemoteClock(ClockReading reading, TimePoint local_time) : reading_(reading), local_time_(local_time) {}

  ClockReading reading() const { return reading_; }
  // Requires that the reading was taken before `local_time`.
  ClockReading GetLowerBound(TimePoint now) const { return Advance(now, SubtractClockDrift); }
  // Requires that the reading was taken after `local_time`.
  ClockReading GetUpperBound(TimePoint now) const { return Advance(now, AddClockDrift); }

 private:
  ClockReading Advance(TimePoint now, Duration (*apply_drift)(Duration)) const {
    if (reading_.clock_id == 0) return {};
    return {reading_.clock_id, reading_.time + apply_drift(now - local_time_)};
  }

  ClockReading reading_;
  TimePoint local_time_;
};

}  // namespace fairfs
