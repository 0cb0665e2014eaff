// The description of a simulated cluster and its jobs.
#pragma once

#include <string>
#include <vector>

#include "protocol/scheduling_messages.h"
#include "scheduler/fair_queue.h"

namespace fairfs {

enum class AccessPattern {
  kStripedWrite,  // Appends to a file whose segments come from PlaceSegment.
  kPinnedWrite,   // Each process overwrites a file on one pair of neighbouring disks.
  kStreamRead,    // Reads a fixed layout; only a change of job costs a seek.
  kRandomRead,    // Each request costs a seek.
};

enum class NoteFault { kNone, kZero, kStale, kAbsurd };

struct JobSpec {
  JobSettings settings;
  AccessPattern pattern = AccessPattern::kStripedWrite;
  // The job uses the disks [first_disk, first_disk + disk_count). A count of 0 means all.
  uint32_t first_disk = 0;
  uint32_t disk_count = 0;
  double zipf_exponent = 0;  // Skews the reads over those disks.
  uint32_t process_count = 64;
  uint64_t request_size = 256 * kKiB;
  double requests_per_s = 0;  // If not 0, Poisson arrivals replace the closed loop.
  NoteFault note_fault = NoteFault::kNone;

  bool IsWriter() const {
    return pattern == AccessPattern::kStripedWrite || pattern == AccessPattern::kPinnedWrite;
  }
  // Returns the fraction of the reads that goes to each of the job's disks.
  std::vector<double> ComputeReadFractions() const;
};

// Each server has one disk.
struct Scenario {
  uint64_t seed = 1;
  SchedulerOptions options;
  std::vector<DiskCosts> disks;
  std::vector<JobSpec> jobs;
  std::vector<AccountSettings> accounts;
};

inline constexpr DiskCosts kReferenceDisk{.streaming_bytes_per_s = 128.0 * kMiB, .seek_time = 4500us};

// Returns the weighted max-min allocation in bytes per second, for backlogged jobs on disks that transfer
// `capacities` bytes per second. A striped writer may spread freely over its disks; a reader may not.
std::vector<double> ComputeIdealRates(const std::vector<JobSpec>& jobs,
                                      const std::vector<double>& capacities);

struct MixLimits {
  uint32_t max_disk_count = 64;
  uint32_t max_job_count = 1000;
  uint32_t min_disk_count = 4;
};

// Returns backlogged readers and writers with random weights, widths and request sizes, on random disks.
Scenario GenerateMix(uint64_t seed, const MixLimits& limits);

}  // namespace fairfs
