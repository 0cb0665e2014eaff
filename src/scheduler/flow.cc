#include "scheduler/flow.h"

#include <algorithm>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// The first note of a client counts at most this much of its history.
constexpr Duration kMaxNoteAge = 500ms;
constexpr size_t kMaxClientCount = 4096;  // For each generation.
constexpr double kMaxRatioWithinShare = 1.3;
constexpr Duration kMinCountedClientWait = 200ms;
constexpr Duration kMaxCountedClientWait = 1s;

}  // namespace

double NoteLedger::ConsumeNote(const ServiceNote& note) {
  if (totals_.size() >= kMaxClientCount) older_totals_ = std::exchange(totals_, {});
  const auto [entry, is_new] = totals_.emplace(note.client, note.total_cost);
  if (is_new) {
    const auto older = older_totals_.find(note.client);
    if (older == older_totals_.end()) {
      return note.total_cost * ConvertToSeconds(kMaxNoteAge) /
             ConvertToSeconds(std::max(note.age, kMaxNoteAge));
    }
    entry->second = older->second;
  }
  const uint64_t total_cost = std::max(entry->second, note.total_cost);
  return total_cost - std::exchange(entry->second, total_cost);
}

void FlowAverages::AddSample(const FlowInterval& interval, double cluster_cost, Duration elapsed,
                             Duration time_constant) {
  const double decay = ComputeDecay(elapsed, time_constant);
  sample_weight = sample_weight * decay + (1 - decay);
  const auto add = [&, gain = (1 - decay) / sample_weight](double& average, double sum) {
    average += gain * (sum / ConvertToSeconds(elapsed) - average);
  };
  add(cost_per_s, interval.cost);
  add(bytes_per_s, interval.bytes);
  add(time_fraction, interval.seconds);
  add(read_fraction, interval.read_seconds);
  add(displaced_fraction, interval.displaced_seconds);
  add(backlog_fraction, ConvertToSeconds(interval.backlog_time));
  add(cluster_cost_per_s, cluster_cost);
}

bool Flow::IsWithinShare() const {
  const double share_bytes_per_s = GetShareCostPerSecond() * std::min(1.0, slice_bytes / slice_cost);
  return share.limit_bytes_per_s == 0 && cluster_usage.disk_count > 0 &&
         GetShareRatio() < kMaxRatioWithinShare &&
         pacer.outstanding_bytes() < share_bytes_per_s * ConvertToSeconds(kAdmittedWait);
}

TimePoint Flow::GetDeadline() const {
  if (!backlog) return TimePoint::max();
  const TimePoint arrival_time = backlog->oldest_arrival_time;
  return kDeadline +
         (arrival_time <= delayed_arrival_time ? std::min(arrival_time, delayed_start_time) : arrival_time);
}

void Flow::RecordClientWait(Duration client_wait, TimePoint now) {
  if (client_wait < kMinCountedClientWait || !IsWithinShare()) return;
  const TimePoint start_time = now - std::min(client_wait, kMaxCountedClientWait);
  const bool is_earlier_queued = backlog && backlog->oldest_arrival_time <= delayed_arrival_time;
  // An earlier delayed request must not pull the deadline of all that follow it forward without bound.
  delayed_start_time = is_earlier_queued
                           ? std::clamp(delayed_start_time, now - kMaxCountedClientWait, start_time)
                           : start_time;
  delayed_arrival_time = now;
}

}  // namespace fairfs
