#include "scheduler/service_estimator.h"

#include <algorithm>
#include <utility>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr size_t kMaxClientCount = 4096;  // For each generation.
// The weight of the assumption of an even spread: one large slice.
constexpr double kPriorCost = 512 * kKiB;

}  // namespace

double NoteLedger::ConsumeNote(const ServiceNote& note, Duration max_span) {
  if (entries_.size() >= kMaxClientCount) older_entries_ = std::exchange(entries_, {});
  const auto [position, is_new] = entries_.try_emplace(note.client);
  Entry& entry = position->second;
  if (is_new) {
    const auto older = older_entries_.find(note.client);
    if (older != older_entries_.end()) entry = older->second;
    // A client's history before this disk met it is not recent service.
    if (older == older_entries_.end()) max_span = std::min(max_span, kAverageTime / 2);
  }
  if (note.total_cost <= entry.total_cost) return 0;
  const Entry previous = std::exchange(entry, {note.total_cost, std::max(note.age, entry.age)});
  const auto cost = static_cast<double>(entry.total_cost - previous.total_cost);
  const Duration span = entry.age - previous.age;
  return span <= max_span ? cost : cost * ConvertToSeconds(max_span) / ConvertToSeconds(span);
}

void ServiceEstimator::Restart(double disk_count) {
  disk_count_ = disk_count;
  local_cost_ = cluster_cost_ = 0;
}

void ServiceEstimator::RecordLocalService(double cost, double max_cost) {
  open_round_.local_cost += cost;
  open_round_.predicted_cost += std::clamp(max_cost, cost, cost * GetMultiplier());
}

bool ServiceEstimator::RecordNote(const ServiceNote& note, Duration uncounted_time, double max_round_cost) {
  const double previous_cost = open_round_.GetCost();
  open_round_.noted_cost =
      std::min(open_round_.noted_cost + notes_.ConsumeNote(note, uncounted_time), max_round_cost);
  return open_round_.GetCost() != previous_cost;
}

double ServiceEstimator::CloseRound() {
  const double cost = ConfirmClosedRound(closed_round_.noted_cost);
  closed_round_ = std::exchange(open_round_, {});
  is_closed_round_pending_ = true;
  return cost;
}

double ServiceEstimator::ApplyCounters(double cluster_cost, double disk_count) {
  if (disk_count >= 1) disk_count_ = disk_count;
  return ConfirmClosedRound(cluster_cost);
}

double ServiceEstimator::ConfirmClosedRound(double cluster_cost) {
  if (!std::exchange(is_closed_round_pending_, false)) return 0;
  const Round round = std::exchange(closed_round_, {});
  cluster_cost = std::max(cluster_cost, round.local_cost);
  const double decay = ComputeDecay(kRoundTime, 2 * kAverageTime);
  local_cost_ = local_cost_ * decay + round.local_cost;
  cluster_cost_ = cluster_cost_ * decay + cluster_cost;
  return cluster_cost;
}

double ServiceEstimator::GetMultiplier() const {
  return (cluster_cost_ + kPriorCost * disk_count_) / (local_cost_ + kPriorCost);
}

}  // namespace fairfs
