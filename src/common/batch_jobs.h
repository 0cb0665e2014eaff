// The names of the jobs of batch systems.
#pragma once

#include <string_view>

namespace fairfs {

inline constexpr std::string_view kSlurmJobPrefix = "slurm.";
inline constexpr std::string_view kPbsJobPrefix = "pbs.";

// The user has not chosen such a name.
constexpr bool IsBatchJob(std::string_view name) {
  return name.starts_with(kSlurmJobPrefix) || name.starts_with(kPbsJobPrefix);
}

}  // namespace fairfs
