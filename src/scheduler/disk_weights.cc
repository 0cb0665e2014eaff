#include "scheduler/disk_weights.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scheduler/level_solver.h"

namespace fairfs {
namespace {

// Relative differences from the median below these are treated as noise.
constexpr double kEvenTolerance = 0.2;
constexpr double kFreeSpaceTolerance = 0.3;
// If fewer of the disks than kMinEvenFraction are within kEvenTestTolerance, the load really is uneven, and
// the shares depend on following it closely.
constexpr double kEvenTestTolerance = 0.07;
constexpr double kMinEvenFraction = 0.8;
constexpr double kUnevenTolerance = 0.04;
// An empty disk among full ones fills up gradually, and does not become the bottleneck of every writer.
constexpr double kMaxFreeSpaceFactor = 1.25;
// Space on the last disk is useless, because each write needs two. So if space is scarce and one disk has
// this fraction of it, weights follow it without tolerance. With three disks, twice the typical weight puts a
// disk in every pair.
constexpr double kDominantSpaceFraction = 1.0 / 3;
constexpr double kMaxScarceSpaceFactor = 2;
// A disk with less than this fraction of the nominal weight is left out: its queue would delay the writer
// more than its bandwidth helps.
constexpr double kMinWeightFraction = 0.08;
constexpr double kMaxWeightFraction = 32;

bool IsKnown(double value) { return value > 0 && std::isfinite(value); }

// Returns the share of the disk that takes the median byte. `shares` add up to 1.
double FindTypicalShare(std::vector<double> shares) {
  std::ranges::sort(shares);
  double sum = 0;
  for (const double share : shares) {
    sum += share;
    if (sum >= 0.5) return share;
  }
  return 1;
}

std::vector<double> ComputeSpaceFactors(std::vector<double> free_bytes, bool is_space_scarce) {
  const double total_bytes = std::reduce(free_bytes.begin(), free_bytes.end());
  const bool is_exact = is_space_scarce && total_bytes > 0 &&
                        std::ranges::max(free_bytes) > kDominantSpaceFraction * total_bytes;
  std::vector<double> factors = DivideByMedian(std::move(free_bytes), 0);
  for (double& factor : factors) {
    // A jump at the edge of the tolerance would cost a striped writer that much bandwidth.
    factor = is_exact
                 ? std::min(factor, kMaxScarceSpaceFactor)
                 : std::min(factor / std::clamp(factor, 1 - kFreeSpaceTolerance, 1 + kFreeSpaceTolerance),
                            kMaxFreeSpaceFactor);
  }
  return factors;
}

}  // namespace

std::vector<double> DivideByMedian(std::vector<double> values, double tolerance) {
  std::vector<double> known_values;
  std::ranges::copy_if(values, std::back_inserter(known_values), IsKnown);
  std::ranges::sort(known_values);
  for (double& value : values) {
    const double ratio = IsKnown(value) ? value / known_values[known_values.size() / 2] : 1;
    value = std::abs(ratio - 1) <= tolerance ? 1 : ratio;
  }
  return values;
}

std::vector<uint32_t> ComputeDiskWeights(std::vector<double> preferences, std::vector<double> free_bytes,
                                         bool is_space_scarce) {
  std::vector<double> shares = DivideByMedian(std::move(preferences), 0);
  const std::vector<double> space_factors = ComputeSpaceFactors(std::move(free_bytes), is_space_scarce);
  NormalizeCopyShares(shares);
  const double typical_preference = FindTypicalShare(shares);
  const auto even_count = std::ranges::count_if(
      shares, [&](double share) { return std::abs(share / typical_preference - 1) <= kEvenTestTolerance; });
  const double tolerance = even_count >= kMinEvenFraction * shares.size() ? kEvenTolerance : kUnevenTolerance;
  for (size_t index = 0; index < shares.size(); ++index) {
    const double ratio = shares[index] / typical_preference;
    // Too low a weight wastes part of one disk, but too high a weight slows down the whole striped writer.
    const bool is_noise = ratio >= 1 - tolerance && ratio <= 1 + kEvenTolerance;
    shares[index] = (is_noise ? 1 : ratio) * space_factors[index];
  }
  NormalizeCopyShares(shares);
  const double typical_share = FindTypicalShare(shares);
  std::vector<uint32_t> weights;
  for (const double share : shares) {
    const double fraction = std::min(share / typical_share, kMaxWeightFraction);
    weights.push_back(fraction < kMinWeightFraction ? 0 : std::lround(fraction * kNominalDiskWeight));
  }
  return weights;
}

}  // namespace fairfs
