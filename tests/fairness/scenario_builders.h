// The disks and jobs that the tests share.
#pragma once

#include "fairness/scenario.h"

namespace fairfs {

// The run time of a simulation is proportional to its bytes, so most tests use a quarter of the reference
// disk's bandwidth.
inline constexpr DiskModel kDisk{.bandwidth_bytes_per_s = 32 * kMiB};
// A backlogged log is flushed after 20 flush times of transfer.
inline constexpr double kDiskRate = kDisk.bandwidth_bytes_per_s * 20.0 / 21;

inline FairnessJob MakeWriter(std::string name, double weight, uint32_t process_count = 64) {
  return {.settings = {.name = std::move(name), .weight = weight}, .process_count = process_count};
}

inline FairnessJob MakeSmallReader(std::string name) {
  return {.settings = {.name = std::move(name)},
          .pattern = FairnessPattern::kRandomRead,
          .request_size = 4 * kKiB};
}

// Each of 32 processes reads its part of one file, 1 MiB at a time.
inline FairnessJob MakeSegmentedReader(std::string name, uint64_t input_size) {
  return {.settings = {.name = std::move(name)},
          .pattern = FairnessPattern::kStreamRead,
          .process_count = 32,
          .request_size = kMiB,
          .region_size = input_size / 32,
          .input_size = input_size,
          .stripe_unit = kMiB};
}

inline FairnessScenario MakeScenario(size_t disk_count, std::vector<FairnessJob> jobs) {
  return {.disks = std::vector<DiskModel>(disk_count, kDisk), .jobs = std::move(jobs)};
}

}  // namespace fairfs
