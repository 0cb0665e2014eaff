// Time and size units.
#pragma once

#include <chrono>
#include <cstdint>

namespace fairfs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

constexpr double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration ConvertFromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

constexpr uint64_t DivideRoundingUp(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}
constexpr uint64_t AlignDown(uint64_t value, uint64_t alignment) { return value / alignment * alignment; }
constexpr uint64_t AlignUp(uint64_t value, uint64_t alignment) {
  return DivideRoundingUp(value, alignment) * alignment;
}

}  // namespace fairfs
