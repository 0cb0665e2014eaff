// One direction of a host's network link, in virtual time.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace fairfs {

// Sends messages in order at a fixed rate, and drops none.
class LinkQueue {
 public:
  explicit LinkQueue(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Messages that are already queued keep their times.
  void SetRate(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  // Returns how long a message of `size` bytes that is queued at `now` takes to leave the host.
  Duration Enqueue(size_t size, TimePoint now) {
    sent_bytes_ += size;
    max_message_size_ = std::max(max_message_size_, size);
    idle_time_ =
        std::max(idle_time_, now) + ConvertFromSeconds(static_cast<double>(size) / bytes_per_second_);
    return idle_time_ - now;
  }

  uint64_t sent_bytes() const { return sent_bytes_; }
  size_t max_message_size() const { return max_message_size_; }

 private:
  double bytes_per_second_;
  TimePoint idle_time_;
  uint64_t sent_bytes_ = 0;
  size_t max_message_size_ = 0;
};

}  // namespace fairfs
