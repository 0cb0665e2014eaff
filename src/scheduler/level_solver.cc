#include "scheduler/level_solver.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace fairfs {
namespace {

// Each disk has a level, and a price of level^-sharpness. A job runs at the level that corresponds to the
// mean price of its load, which tends to the level of its worst disk as the sharpness grows. Writers spread
// in inverse proportion to the price. The step size is 1 / sharpness, so low values come first to converge
// quickly.
constexpr double kSharpnessSchedule[] = {1, 3, 8, 20};
constexpr int kStepCount = 40;  // For each sharpness.
// Keeps the prices within the range of a double.
constexpr double kMaxLogLevel = 16;
constexpr double kMaxLogLoad = 2;

std::vector<double> ComputeLoads(const LevelProblem& problem, const std::vector<double>& prices,
                                 double sharpness) {
  const auto convert_to_level = [&](double price) {
    return problem.typical_level * std::pow(price, -1 / sharpness);
  };
  std::vector<double> loads = problem.background_fractions;
  for (const FixedJob& job : problem.fixed_jobs) {
    double time = 0;
    double expense = 0;
    for (const auto& [disk, fraction] : job.time_fractions) {
      time += fraction;
      expense += fraction * prices[disk];
    }
    const double growth = job.demand.ComputeGrowth(convert_to_level(expense / time));
    for (const auto& [disk, fraction] : job.time_fractions) loads[disk] += fraction * growth;
  }
  std::vector<double> shares;
  for (const WriterClass& writers : problem.writer_classes) {
    shares.clear();
    for (const size_t disk : writers.disks) shares.push_back(problem.bandwidths[disk] / prices[disk]);
    NormalizeCopyShares(shares);
    double price = 0;
    for (size_t index = 0; index < shares.size(); ++index)
      price += shares[index] * prices[writers.disks[index]];
    const double level = convert_to_level(price);
    double bandwidth = 0;
    for (const auto& [demand, use] : writers.jobs) bandwidth += use * demand.ComputeGrowth(level);
    for (size_t index = 0; index < shares.size(); ++index) {
      loads[writers.disks[index]] += bandwidth * shares[index] / problem.bandwidths[writers.disks[index]];
    }
  }
  return loads;
}

}  // namespace

void NormalizeCopyShares(std::span<double> shares) {
  if (shares.empty()) return;
  double& largest = *std::ranges::max_element(shares);
  const double uncapped = std::exchange(largest, 0);
  const double others = std::accumulate(shares.begin(), shares.end(), 0.0);
  largest = others > 0 ? std::min(uncapped, others) : uncapped;
  const double sum = others + largest;
  for (double& share : shares) share /= sum;
}

std::vector<double> SolvePreferences(const LevelProblem& problem) {
  const size_t disk_count = problem.bandwidths.size();
  std::vector<double> log_levels(disk_count);
  std::vector<double> prices(disk_count);
  for (const double sharpness : kSharpnessSchedule) {
    for (int step = 0; step < kStepCount; ++step) {
      for (size_t disk = 0; disk < disk_count; ++disk) prices[disk] = std::exp(-sharpness * log_levels[disk]);
      const std::vector<double> loads = ComputeLoads(problem, prices, sharpness);
      for (size_t disk = 0; disk < disk_count; ++disk) {
        const double log_load = std::clamp(std::log(loads[disk]), -kMaxLogLoad, kMaxLogLoad);
        log_levels[disk] =
            std::clamp(log_levels[disk] - log_load / (sharpness + 1), -kMaxLogLevel, kMaxLogLevel);
      }
    }
  }
  std::vector<double> preferences(disk_count);
  for (size_t disk = 0; disk < disk_count; ++disk)
    preferences[disk] = problem.bandwidths[disk] / prices[disk];
  return preferences;
}

}  // namespace fairfs
