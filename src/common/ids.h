// Identifier types that do not convert implicitly to integers or to each other.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <string_view>
#include <utility>

namespace fairfs {

template <typename Tag, typename Integer>
struct StrongId {
  Integer value = 0;

  friend constexpr auto operator<=>(StrongId, StrongId) = default;

  template <typename State>
  friend State AbslHashValue(State state, StrongId id) {
    return State::combine(std::move(state), id.value);
  }
};

using ServerId = StrongId<struct ServerIdTag, uint32_t>;  // The index in the cluster file.
using DiskId = StrongId<struct DiskIdTag, uint32_t>;      // The index in ClusterMap::disks.
using GroupId = StrongId<struct GroupIdTag, uint32_t>;    // The index in ClusterMap::groups.
using Epoch = StrongId<struct EpochTag, uint32_t>;        // A group's first epoch is 1.
using FileId = StrongId<struct FileIdTag, uint64_t>;      // The inode number; never reused.
using ClientId = StrongId<struct ClientIdTag, uint64_t>;  // Random for each client instance.
using JobId = StrongId<struct JobIdTag, uint64_t>;        // See MakeJobId.

// A bijective 64-bit mix (the SplitMix64 finalizer). Stable: layouts and digests depend on it.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Returns the id of the job called `name`.
constexpr JobId MakeJobId(std::string_view name) {
  uint64_t hash = 0x9e3779b97f4a7c15;
  for (const char character : name) hash = MixBits(hash + static_cast<unsigned char>(character));
  return JobId{hash};
}

// Background work is scheduled like any other job, under these ids.
inline constexpr JobId kRepairJob = MakeJobId("system.repair");
inline constexpr JobId kScrubJob = MakeJobId("system.scrub");
inline constexpr JobId kCleanJob = MakeJobId("system.clean");
// Short work that client requests wait for: index pages, checkpoints, deletion and group activation.
inline constexpr JobId kUrgentJob = MakeJobId("system.urgent");

}  // namespace fairfs

template <typename Tag, typename Integer>
struct fmt::formatter<fairfs::StrongId<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(fairfs::StrongId<Tag, Integer> id, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
