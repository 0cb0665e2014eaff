#include "scheduler/load_planner.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "scheduler/disk_weights.h"
#include "scheduler/level_solver.h"

namespace fairfs {
namespace {

// A job that has allocated no segment for this long overwrites, or writes too slowly to be steered.
constexpr Duration kWriterTimeout = 15s;
constexpr size_t kMaxWriterCount = 4096;
// A plan lives long enough that planning takes a few percent of the caller's time.
constexpr Duration kMinPlanLifetime = 100ms;
constexpr Duration kPlanLifetimePerEntry = 16us;
constexpr Duration kPlanLifetimePerDisk = 600us;
// A disk's learned bandwidth counts as the median if it is within this fraction of it.
constexpr double kBandwidthTolerance = 0.25;
// A wide reader whose busiest disk has at most this many times its mean load counts as even.
constexpr double kMaxEvenReadRatio = 2.3;
constexpr size_t kMinEvenReadDiskCount = 8;
// An imaginary writer of this size may use every disk. It reveals the idle time when no real job would take
// it.
constexpr double kProbeFraction = 0.01;
// Faster writers make up for the outdated layouts of slow ones. See journal/pacing.md.
constexpr double kSegmentBytesPerDisk = 8 * kMiB;  // At least.
constexpr double kMinCommittedSeconds = 0.5;
constexpr double kCommittedFractionPerSecond = 0.175;
constexpr double kMaxCommittedFraction = 0.7;
constexpr double kMaxTotalCommittedFraction = 0.25;

// The sum of one job's load reports.
struct JobTotals {
  double weight = 1;
  double cost_per_s = 0;
  double time = 0;
  double backlog_time = 0;
  double max_backlog_fraction = 0;
  double write_bandwidth = 0;
  bool is_limited = false;
  Duration allocation_age{};  // Of the job's latest segment; 0 if it allocates none.
  std::vector<std::pair<size_t, double>> write_fractions;
  std::vector<std::pair<size_t, double>> read_fractions;

  // A closed-loop job queues at whichever of its disks is slowest at the moment, so it may be backlogged as a
  // whole without being so at any one disk.
  JobDemand GetDemand() const {
    const bool is_waiting = max_backlog_fraction > 0.85 || backlog_time > std::max(1.0, 2 * time);
    return {.current_level = cost_per_s / weight, .is_backlogged = is_waiting && !is_limited};
  }

  // Returns the part of a writer's load that counts as immovable, because its segments last for seconds.
  double GetCommittedFraction() const {
    // The first reports of a fast writer understate its rate, but its allocations follow each other quickly.
    const double segment_seconds = std::min(kSegmentBytesPerDisk * write_fractions.size() / cost_per_s,
                                            2 * ConvertToSeconds(allocation_age));
    return std::clamp(kCommittedFractionPerSecond * (segment_seconds - kMinCommittedSeconds), 0.0,
                      kMaxCommittedFraction);
  }
};

bool IsValid(const JobLoad& load) {
  const auto is_fraction = [](float value) { return value >= 0 && value < 10; };
  return is_fraction(load.read_fraction) && is_fraction(load.write_fraction) &&
         is_fraction(load.backlog_fraction) && load.read_fraction + load.write_fraction > 0 &&
         std::isnormal(load.weight) && load.weight > 0 && std::isnormal(load.cost_per_s) &&
         load.cost_per_s > 0;
}

// Fills the per-disk fields of `problem` and returns the jobs' totals.
absl::btree_map<JobId, JobTotals> SumLoads(std::span<const DiskLoad* const> loads, LevelProblem& problem) {
  for (const DiskLoad* load : loads) problem.bandwidths.push_back(load->streaming_bytes_per_s);
  problem.bandwidths = DivideByMedian(std::move(problem.bandwidths), kBandwidthTolerance);
  absl::btree_map<JobId, JobTotals> jobs;
  for (size_t disk = 0; disk < loads.size(); ++disk) {
    const float other_fraction = loads[disk]->other_fraction;
    problem.background_fractions.push_back(other_fraction > 0 ? std::min(other_fraction, 0.9F) : 0);
    for (const JobLoad& load : loads[disk]->jobs) {
      if (!IsValid(load)) continue;
      JobTotals& job = jobs[load.job];
      job.weight = load.weight;
      job.is_limited = load.is_limited;
      job.cost_per_s += load.cost_per_s;
      job.time += load.read_fraction + load.write_fraction;
      job.backlog_time += load.backlog_fraction;
      job.max_backlog_fraction = std::max<double>(job.max_backlog_fraction, load.backlog_fraction);
      job.write_bandwidth += load.write_fraction * problem.bandwidths[disk];
      if (load.write_fraction > 0) job.write_fractions.emplace_back(disk, load.write_fraction);
      if (load.read_fraction > 0) job.read_fractions.emplace_back(disk, load.read_fraction);
    }
  }
  return jobs;
}

// Slow writers follow the same plan, so they would overcorrect if most of the load counted as immovable.
double ComputeCommitmentScale(const absl::btree_map<JobId, JobTotals>& jobs) {
  double bandwidth = 0;
  double committed_bandwidth = 0;
  for (const auto& [id, job] : jobs) {
    bandwidth += job.write_bandwidth;
    committed_bandwidth += job.write_bandwidth * job.GetCommittedFraction();
  }
  return committed_bandwidth > 0 ? std::min(1.0, kMaxTotalCommittedFraction * bandwidth / committed_bandwidth)
                                 : 0;
}

// Reads of a striped file move among its disks from second to second, and a segment outlives that.
std::vector<std::pair<size_t, double>> RemoveReadNoise(std::vector<std::pair<size_t, double>> fractions) {
  if (fractions.size() < kMinEvenReadDiskCount) return fractions;
  double mean = 0;
  for (const auto& [disk, fraction] : fractions) mean += fraction / fractions.size();
  if (std::ranges::all_of(fractions,
                          [&](const auto& entry) { return entry.second <= kMaxEvenReadRatio * mean; })) {
    for (auto& [disk, fraction] : fractions) fraction = mean;
  }
  return fractions;
}

std::vector<size_t> SelectDisks(const std::vector<const DiskInfo*>& disks,
                                const std::vector<ServerId>& servers) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < disks.size(); ++index) {
    if (servers.empty() || std::ranges::binary_search(servers, disks[index]->server))
      indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

void LoadPlanner::RecordAllocation(JobId job, const LayoutPolicy& policy, TimePoint now) {
  if (writers_.size() >= kMaxWriterCount && !writers_.contains(job)) return;
  Writer& writer = writers_[job];
  writer = {policy.servers, now};
  std::ranges::sort(writer.servers);
}

std::span<const double> LoadPlanner::GetPreferences(const ClusterMap& map,
                                                    std::span<const PlacementDisk> statuses, TimePoint now) {
  if (now < expiry_time_ && preferences_.size() == map.disks.size()) return preferences_;
  absl::erase_if(writers_,
                 [now](const auto& entry) { return now - entry.second.allocation_time > kWriterTimeout; });
  const PlacementDisk unreported_status;
  std::vector<const DiskInfo*> disks;
  std::vector<const DiskLoad*> loads;
  for (const DiskInfo& disk : map.disks) {
    const PlacementDisk& status =
        disk.id.value < statuses.size() ? statuses[disk.id.value] : unreported_status;
    if (!disk.IsPlaceable() || status.IsFull()) continue;
    disks.push_back(&disk);
    loads.push_back(&status.load);
  }

  LevelProblem problem;
  std::map<std::vector<ServerId>, WriterClass> classes;
  double total_time = 0;
  double weighted_log_level = 0;
  size_t entry_count = 0;
  absl::btree_map<JobId, JobTotals> jobs = SumLoads(loads, problem);
  for (const auto& [id, writer] : writers_) {
    if (const auto job = jobs.find(id); job != jobs.end())
      job->second.allocation_age = now - writer.allocation_time;
  }
  const double commitment_scale = ComputeCommitmentScale(jobs);
  for (auto& [id, job] : jobs) {
    const JobDemand demand = job.GetDemand();
    total_time += job.time;
    weighted_log_level += job.time * std::log(demand.current_level);
    const auto writer = writers_.find(id);
    if (job.write_bandwidth > 0 && writer != writers_.end()) {
      const double committed_fraction = commitment_scale * job.GetCommittedFraction();
      classes[writer->second.servers].jobs.emplace_back(demand,
                                                        (1 - committed_fraction) * job.write_bandwidth);
      if (committed_fraction > 0) {
        for (auto& [disk, fraction] : job.write_fractions) fraction *= committed_fraction;
        entry_count += job.write_fractions.size();
        problem.fixed_jobs.push_back({demand, std::move(job.write_fractions)});
      }
    } else if (job.write_bandwidth > 0) {
      // The fair queues move an overwriting job's service among its disks. Treating its present proportions
      // as fixed would make other writers avoid a disk just because they have left time on it.
      entry_count += 4 * job.write_fractions.size();
      problem.writer_classes.push_back({.jobs = {{demand, job.write_bandwidth}}});
      for (const auto& [disk, fraction] : job.write_fractions)
        problem.writer_classes.back().disks.push_back(disk);
    }
    entry_count += job.read_fractions.size();
    if (!job.read_fractions.empty())
      problem.fixed_jobs.push_back({demand, RemoveReadNoise(std::move(job.read_fractions))});
  }
  if (total_time > 0) problem.typical_level = std::exp(weighted_log_level / total_time);
  const double total_bandwidth = std::accumulate(problem.bandwidths.begin(), problem.bandwidths.end(), 0.0);
  classes[{}].jobs.emplace_back(JobDemand{problem.typical_level, true}, kProbeFraction * total_bandwidth);
  for (auto& [servers, writers] : classes) {
    writers.disks = SelectDisks(disks, servers);
    entry_count += 4 * writers.disks.size();
    if (!writers.disks.empty()) problem.writer_classes.push_back(std::move(writers));
  }

  const std::vector<double> preferences = SolvePreferences(problem);
  preferences_.assign(map.disks.size(), 0);
  for (size_t index = 0; index < disks.size(); ++index)
    preferences_[disks[index]->id.value] = preferences[index];
  expiry_time_ = now + std::max<Duration>(kMinPlanLifetime, entry_count * kPlanLifetimePerEntry +
                                                                disks.size() * kPlanLifetimePerDisk);
  return preferences_;
}

}  // namespace fairfs
