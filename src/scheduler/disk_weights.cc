#include "scheduler/disk_weights.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace fairfs {
namespace {

// A job on fewer than this fraction of the candidate disks cannot move its load to the others.
constexpr double kNarrowFraction = 0.75;
// Relative differences from the median below these are treated as noise.
constexpr double kBandwidthTolerance = 0.25;
constexpr double kAvailabilityTolerance = 0.12;
constexpr double kFreeSpaceTolerance = 0.1;
constexpr double kMaxFreeSpaceFactor = 1.25;
// Less available time than this on average is too little to measure, so it is topped up evenly.
constexpr double kMinMeanAvailability = 0.15;
// A disk with less than this fraction of the nominal weight is left out: its queue would delay the writer
// more than its bandwidth helps.
constexpr double kMinWeightFraction = 0.08;
constexpr double kMaxWeightFraction = 32;
constexpr int kBisectionStepCount = 24;

// Returns the median of the positive `values`, or 1 if there is none.
double FindPositiveMedian(std::vector<double> values) {
  std::erase_if(values, [](double value) { return !(value > 0); });
  if (values.empty()) return 1;
  const auto middle = values.begin() + static_cast<ptrdiff_t>(values.size() / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

// Divides `values` by their median, and rounds those within `tolerance` of it to 1.
void NormalizeValues(std::vector<double>& values, double tolerance) {
  const double median = FindPositiveMedian(values);
  for (double& value : values) value = std::abs(value / median - 1) <= tolerance ? 1 : value / median;
}

class LoadModel {
 public:
  LoadModel(std::span<const PlacementDisk* const> disks, const std::vector<double>& bandwidths)
      : disks_(disks), bandwidths_(bandwidths) {}

  // Returns the fraction of each disk's time that is left for writers that placement can steer.
  std::vector<double> ComputeAvailabilities() const {
    const std::optional<double> level = FindFairLevel();
    std::vector<double> availabilities;
    for (const PlacementDisk* disk : disks_) availabilities.push_back(ComputeAvailability(*disk, level));
    const double mean = std::accumulate(availabilities.begin(), availabilities.end(), 0.0) / disks_.size();
    for (double& availability : availabilities) availability += std::max(0.0, kMinMeanAvailability - mean);
    return availabilities;
  }

 private:
  static bool IsValid(const LoadClass& load) {
    return load.time_fraction > 0 && load.time_fraction < 10 && load.level > 0 && std::isnormal(load.level);
  }
  bool IsNarrow(const LoadClass& load) const { return load.disk_count < kNarrowFraction * disks_.size(); }
  bool IsSteerable(const LoadClass& load) const { return load.is_write && !IsNarrow(load); }

  // At `level`, a job above its share shrinks to it, and a narrow backlogged job below its share grows to it.
  double ComputeAvailability(const PlacementDisk& disk, std::optional<double> level) const {
    double availability = 1;
    for (const LoadClass& load : disk.load.classes) {
      if (!IsValid(load) || IsSteerable(load)) continue;
      const double growth = level ? *level / load.level : 1;
      availability -=
          load.time_fraction * (load.is_backlogged && IsNarrow(load) ? growth : std::min(growth, 1.0));
    }
    return std::max(availability, 0.0);
  }

  // Returns the cost per weight at which the steerable writers would fill the time that the others leave.
  std::optional<double> FindFairLevel() const {
    double steerable_bandwidth = 0;
    double weighted_level = 0;
    for (size_t index = 0; index < disks_.size(); ++index) {
      for (const LoadClass& load : disks_[index]->load.classes) {
        if (!IsValid(load) || !IsSteerable(load)) continue;
        steerable_bandwidth += load.time_fraction * bandwidths_[index];
        weighted_level += load.time_fraction * bandwidths_[index] * load.level;
      }
    }
    if (steerable_bandwidth == 0) return std::nullopt;
    const double level_per_bandwidth = weighted_level / steerable_bandwidth / steerable_bandwidth;
    double low = 0;
    double high = std::accumulate(bandwidths_.begin(), bandwidths_.end(), 0.0) * level_per_bandwidth;
    for (int step = 0; step < kBisectionStepCount; ++step) {
      const double level = (low + high) / 2;
      double available_bandwidth = 0;
      for (size_t index = 0; index < disks_.size(); ++index) {
        available_bandwidth += ComputeAvailability(*disks_[index], level) * bandwidths_[index];
      }
      (available_bandwidth * level_per_bandwidth > level ? low : high) = level;
    }
    return low;
  }

  std::span<const PlacementDisk* const> disks_;
  const std::vector<double>& bandwidths_;
};

// Returns `values` relative to their median. Unknown values, which are not positive, become 1.
std::vector<double> ComputeRelativeValues(std::vector<double> values, double tolerance) {
  NormalizeValues(values, tolerance);
  std::ranges::replace_if(
      values, [](double value) { return !(value > 0) || !std::isfinite(value); }, 1.0);
  return values;
}

}  // namespace

std::vector<uint32_t> ComputeDiskWeights(std::span<const PlacementDisk* const> disks, bool is_load_aware) {
  std::vector<double> bandwidths;
  std::vector<double> free_spaces;
  for (const PlacementDisk* disk : disks) {
    bandwidths.push_back(is_load_aware ? disk->load.streaming_bytes_per_s : 0);
    free_spaces.push_back(disk->free_bytes.value_or(0));
  }
  bandwidths = ComputeRelativeValues(std::move(bandwidths), kBandwidthTolerance);
  free_spaces = ComputeRelativeValues(std::move(free_spaces), kFreeSpaceTolerance);
  std::vector<double> fractions(disks.size(), 1);
  if (is_load_aware && !disks.empty()) {
    fractions = LoadModel(disks, bandwidths).ComputeAvailabilities();
    NormalizeValues(fractions, kAvailabilityTolerance);
  }
  for (size_t index = 0; index < disks.size(); ++index) {
    fractions[index] *= bandwidths[index] * std::min(free_spaces[index], kMaxFreeSpaceFactor);
  }
  NormalizeValues(fractions, 0);
  std::vector<uint32_t> weights;
  for (const double fraction : fractions) {
    weights.push_back(fraction < kMinWeightFraction
                          ? 0
                          : std::lround(std::min(fraction, kMaxWeightFraction) * kNominalDiskWeight));
  }
  return weights;
}

}  // namespace fairfs
