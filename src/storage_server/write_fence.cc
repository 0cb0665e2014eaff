#include "storage_server/write_fence.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr size_t kMaxDrainCount = 64;

}  // namespace

void WriteFence::Update(std::vector<FencedWriter> writers, ClockReading leader_clock) {
  const TimePoint now = executor_.GetTime();
  if (now >= earlier_end_time_) earlier_writers_.clear();
  if (leader_clock.clock_id != leader_clock_.clock_id) {
    std::vector<FencedWriter> merged;
    std::ranges::set_union(earlier_writers_, writers_, std::back_inserter(merged));
    earlier_writers_ = std::move(merged);
    earlier_end_time_ = now + kLeaseExpiryTime;
  } else if (leader_clock.time <= leader_clock_.time) {
    return;
  }
  writers_ = std::move(writers);
  leader_clock_ = leader_clock;
  if (drains_.size() < kMaxDrainCount)
    drains_.push_back({std::exchange(write_token_, std::make_shared<char>()), leader_clock});
}

bool WriteFence::IsFenced(FencedWriter writer) const {
  // An earlier run of this shard may have confirmed fences that this one has not heard of yet.
  return leader_clock_.clock_id == 0 || std::ranges::binary_search(writers_, writer) ||
         (std::ranges::binary_search(earlier_writers_, writer) && executor_.GetTime() < earlier_end_time_);
}

ClockReading WriteFence::GetDrainedClock() {
  for (; !drains_.empty() && drains_.front().write_token.expired(); drains_.pop_front())
    drained_clock_ = drains_.front().leader_clock;
  return drained_clock_;
}

}  // namespace fairfs
