// Bugs that the checks must detect. Each is planted from outside, so production code has no fault hooks.
#pragma once

#include <array>

#include "simulation/simulated_cluster.h"

namespace fairfs {

enum class PlantedBug : uint8_t {
  kNone,
  kAcknowledgeBeforeFlush,  // Disks ignore flushes.
  kAcknowledgeOneCopy,      // The primary gets a forged reply before the secondary has the write.
  kReadWithoutLease,        // Each lease request gets a forged grant.
  kApplyRetryTwice,         // Each attempt of a write gets a new request id.
  kSealForgetsRange,        // The reply to a seal omits its last range.
  kSealDoesNotFence,        // Each write claims to know the latest layout.
};

inline constexpr std::array kPlantedBugNames = {"none",
                                                "acknowledge-before-flush",
                                                "acknowledge-one-copy",
                                                "read-without-lease",
                                                "apply-retry-twice",
                                                "seal-forgets-range",
                                                "seal-does-not-fence"};

// Returns a running cluster that has `bug`.
std::unique_ptr<SimulatedCluster> CreateCluster(uint64_t seed, ClusterOptions options, PlantedBug bug);

}  // namespace fairfs
