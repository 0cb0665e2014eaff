#include "metadata/report_clock.h"

#include "metadata/inodes.h"

namespace fairfs {
namespace {

constexpr Duration kStoreInterval = 250ms;

}  // namespace

ReportClock::ReportClock(SpeculativeState& state, std::optional<WallTime> previous_time)
    : state_(state), clock_(state.executor()) {
  Transaction transaction(state_);
  stored_offset_ = LoadCounters(transaction).report_clock_offset;
  const Duration offset = previous_time ? *previous_time - transaction.time() : stored_offset_;
  // Synchronized wall clocks are more accurate than a poll.
  const bool has_same_clock = std::chrono::abs(offset - stored_offset_) < SteplessClock::kMinStep;
  clock_.SetOffset(has_same_clock ? stored_offset_ : offset);
  lifetime_.SchedulePeriodically(state_.executor(), kStoreInterval, [this] { StoreOffset(); });
}

void ReportClock::StoreOffset() {
  const Duration offset = GetOffset();
  if (std::exchange(stored_offset_, offset) == offset) return;
  Transaction transaction(state_);
  Counters counters = LoadCounters(transaction);
  counters.report_clock_offset = offset;
  transaction.Put(MakeKey(Table::kCounters), counters);
  transaction.Submit();
}

}  // namespace fairfs
