// A smooth approximation of the weighted max-min allocation over disks, with writers that can move.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace fairfs {

// A job's use at some level (cost per second and weight): `use * min(level / current_level, max_growth)`.
struct JobDemand {
  double current_level = 1;
  bool is_backlogged = false;  // Otherwise the job takes no more than it does now.
  double min_growth = 0;       // Its reservation, relative to its present use.

  double ComputeGrowth(double level) const {
    const double growth = std::max(level / current_level, min_growth);
    return is_backlogged ? growth : std::min(growth, 1.0);
  }
};

// A job whose load stays in its present proportions, such as a reader.
struct FixedJob {
  JobDemand demand;
  std::vector<std::pair<size_t, double>> time_fractions;  // By disk index.
};

// The writers that may use the same disks.
struct WriterClass {
  std::vector<size_t> disks;
  std::vector<std::pair<JobDemand, double>> jobs;  // With the bandwidth that each uses now.
};

struct LevelProblem {
  std::vector<double> bandwidths;  // Of each disk, in any unit; positive.
  std::vector<double> background_fractions;
  std::vector<FixedJob> fixed_jobs;
  std::vector<WriterClass> writer_classes;
  double typical_level = 1;  // The starting point.
};

// Returns a preference for each disk: a writer should load its disks in proportion to these.
std::vector<double> SolvePreferences(const LevelProblem& problem);

// Scales `shares` to a sum of 1 with none above 1/2, because a disk holds only one of two copies.
void NormalizeCopyShares(std::span<double> shares);

}  // namespace fairfs
