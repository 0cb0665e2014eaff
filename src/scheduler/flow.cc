#include "scheduler/flow.h"

#include <algorithm>

namespace fairfs {
namespace {

// The first note of a client counts at most this much of its history.
constexpr Duration kMaxNoteAge = 500ms;
constexpr size_t kMaxClientCount = 4096;  // For each generation.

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

}  // namespace fairfs
