// Seeded random choices for workloads and faults.
#pragma once

#include <cmath>
#include <numeric>
#include <random>
#include <span>

#include "common/units.h"

namespace fairfs {

// Avoids the standard distributions, whose results differ between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBits() { return engine_(); }
  uint64_t DrawBelow(uint64_t limit) { return engine_() % limit; }
  uint64_t DrawBetween(uint64_t low, uint64_t high) { return low + DrawBelow(high - low + 1); }
  double DrawFraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool DrawChance(double probability) { return DrawFraction() < probability; }

  // Each order of magnitude in [low, high] is equally likely. `low` is positive.
  uint64_t DrawLogarithmic(uint64_t low, uint64_t high) {
    return std::llround(low * std::pow(static_cast<double>(high) / low, DrawFraction()));
  }
  Duration DrawDuration(Duration low, Duration high) {
    return Duration(DrawLogarithmic(low.count(), high.count()));
  }

  // Returns an index with a probability in proportion to its weight.
  size_t DrawIndex(std::span<const uint32_t> weights) {
    uint64_t value = DrawBelow(std::accumulate(weights.begin(), weights.end(), uint64_t{0}));
    size_t index = 0;
    for (; value >= weights[index]; ++index) value -= weights[index];
    return index;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace fairfs
