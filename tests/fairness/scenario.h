// The description of a simulated cluster and its jobs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "disk/modelled_device.h"
#include "protocol/scheduling_messages.h"
#include "scheduler/scheduler_options.h"
#include "storage_server/engine_options.h"

namespace fairfs {

enum class FairnessPattern {
  kStripedWrite,  // The processes write interleaved pieces of one file, each at its own pace.
  kPinnedWrite,   // Each process writes its own file on one pair of neighbouring disks.
  kRandomWrite,   // Overwrites a prepared file at random offsets.
  kStreamRead,    // Reads a prepared file sequentially, and starts over at its end.
  kRandomRead,    // Reads a prepared file at random offsets.
};

enum class NoteFault { kNone, kZero, kStale, kAbsurd };

struct FairnessJob {
  JobSettings settings;
  FairnessPattern pattern = FairnessPattern::kStripedWrite;
  // The job uses the disks [first_disk, first_disk + disk_count). A count of 0 means all.
  uint32_t first_disk = 0;
  uint32_t disk_count = 0;
  // If not 0, a reader has one file on each pair of those disks, and prefers some files with this skew.
  double zipf_exponent = 0;
  uint32_t process_count = 64;
  uint64_t request_size = 256 * kKiB;
  double requests_per_s = 0;  // If not 0, Poisson arrivals replace the closed loop.
  // If not 0, each process accesses its own region of this size sequentially, and starts over at its end.
  uint64_t region_size = 0;
  uint64_t input_size = 0;   // Of the prepared file. If 0, it follows from the job's share.
  uint32_t stripe_unit = 0;  // See LayoutPolicy.
  NoteFault note_fault = NoteFault::kNone;
  std::vector<double> measured_read_fractions;  // If not empty, the result of ComputeReadFractions.

  bool HasInput() const {
    return pattern != FairnessPattern::kStripedWrite && pattern != FairnessPattern::kPinnedWrite;
  }
  bool IsWriter() const { return !HasInput() || pattern == FairnessPattern::kRandomWrite; }
  // Returns the fraction of the reads that goes to each input file.
  std::vector<double> ComputeFileFractions() const;
  // Returns the first disk and the disk count of an input file.
  std::pair<uint32_t, uint32_t> GetFileDisks(size_t file_index) const;
  // Returns the fraction of the reads that goes to each of the job's disks.
  std::vector<double> ComputeReadFractions() const;
};

// Each server has one disk.
struct FairnessScenario {
  uint64_t seed = 1;
  SchedulerOptions options;
  bool is_placement_load_aware = true;
  bool has_late_timers = false;
  uint64_t cache_bytes = DiskEngineOptions().cache_bytes;  // Of each disk.
  uint64_t disk_size = 256 * kGiB;
  std::vector<DiskModel> disks;
  std::vector<FairnessJob> jobs;
  std::vector<AccountSettings> accounts;
};

inline constexpr DiskModel kReferenceDisk;
inline constexpr DiskModel kNearlineDisk{210 * kMiB, 8ms, 8330us, 8330us};
inline constexpr DiskModel kFlashDisk{3000 * kMiB, 20us, 20us};

// Returns the weighted max-min allocation in bytes per second, for backlogged jobs on disks that transfer
// `capacities` bytes per second. A striped writer may spread freely over its disks; a reader may not.
std::vector<double> ComputeIdealRates(const std::vector<FairnessJob>& jobs,
                                      const std::vector<double>& capacities);

struct MixLimits {
  uint32_t max_disk_count = 64;
  uint32_t max_job_count = 1000;
  uint32_t min_disk_count = 4;
  // If not 0, replaces the disks' bandwidth. A simulation's time and memory are proportional to its bytes.
  uint64_t disk_bytes_per_s = 0;
  std::optional<DiskModel> disk_model;  // By default, each mix draws one.
};

// Returns backlogged readers and writers with random weights, widths and request sizes, on random disks.
FairnessScenario GenerateMix(uint64_t seed, const MixLimits& limits);

}  // namespace fairfs
