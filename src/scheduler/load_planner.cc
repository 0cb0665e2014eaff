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
// A plan lives long enough that planning takes a small part of one core.
constexpr Duration kMinPlanLifetime = 100ms;
constexpr Duration kPlanLifetimePerEntry = 4us;
constexpr Duration kPlanLifetimePerDisk = 150us;
// A plan covers this many pairs of a job and a disk. The jobs that use the least of each disk count as
// immovable.
constexpr size_t kMaxJobLoadCount = 65536;
constexpr size_t kMinJobLoadsPerDisk = 2;
// A disk's learned bandwidth counts as the median if it is within this fraction of it.
constexpr double kBandwidthTolerance = 0.25;
// On a server that lacks CPU time, the learned bandwidth jumps by a factor of two and more in both
// directions. So the plan uses its mean over this time, unless it has fallen below that fraction of the mean.
constexpr Duration kRateAverageTime = 4s;
constexpr double kSuddenRateRatio = 0.3;
// A wide reader whose busiest disk has at most this many times its mean load counts as even.
constexpr double kMaxEvenReadRatio = 2.3;
constexpr size_t kMinEvenReadDiskCount = 8;
// An imaginary writer of this size may use every disk. It reveals the idle time when no real job would take
// it.
constexpr double kProbeFraction = 0.01;
// The plan is open-loop, so its errors would accumulate as waits. A disk's preference falls by this fraction
// for each second of DiskLoad::excess_wait_s.
constexpr double kWaitGain = 0.75;
// The convoys of many striped jobs cause excess waits of this size. Following them would make the layouts
// uneven.
constexpr double kWaitToleranceSeconds = 0.15;

// The sum of one job's load reports.
struct JobTotals {
  double weight = 1;
  double cost_per_s = 0;
  double reserved_cost_per_s = 0;
  double time = 0;
  double backlog_time = 0;
  double max_backlog_fraction = 0;
  double write_bandwidth = 0;
  bool is_limited = false;
  std::vector<std::pair<size_t, double>> write_fractions;
  std::vector<std::pair<size_t, double>> read_fractions;

  // A closed-loop job queues at whichever of its disks is slowest at the moment, so it may be backlogged as a
  // whole without being so at any one disk.
  JobDemand GetDemand() const {
    const bool is_waiting = max_backlog_fraction > 0.85 || backlog_time > std::max(1.0, 2 * time);
    return {.current_level = cost_per_s / weight,
            .is_backlogged = is_waiting && !is_limited,
            .min_growth = reserved_cost_per_s / cost_per_s};
  }
};

bool IsValid(const JobLoad& load) {
  const auto is_fraction = [](float value) { return value >= 0 && value < 10; };
  return is_fraction(load.read_fraction) && is_fraction(load.write_fraction) &&
         is_fraction(load.backlog_fraction) && load.read_fraction + load.write_fraction > 0 &&
         std::isnormal(load.weight) && load.weight > 0 && std::isnormal(load.cost_per_s) &&
         load.cost_per_s > 0;
}

// The jobs of `load` are in decreasing order of their time.
DiskLoad CopyBusiestJobs(const DiskLoad& load, size_t max_job_count) {
  const auto end = load.jobs.begin() + std::min(max_job_count, load.jobs.size());
  DiskLoad copy{load.utilization,
                load.streaming_bytes_per_s,
                {load.jobs.begin(), end},
                load.other_fraction,
                std::isfinite(load.excess_wait_s) ? load.excess_wait_s : 0};
  for (const JobLoad& job : std::span(end, load.jobs.end()))
    copy.other_fraction += job.read_fraction + job.write_fraction;
  return copy;
}

// The tolerance shrinks with the part of the disk that its busiest job has. A job's wait is the more
// significant, the fewer others it has to wait for.
double ComputeWaitFactor(const DiskLoad& load) {
  const bool has_job = !load.jobs.empty() && IsValid(load.jobs.front());
  const double busiest_fraction =
      has_job ? load.jobs.front().read_fraction + load.jobs.front().write_fraction : 0;
  const double tolerance_s = kWaitToleranceSeconds * std::max(0.0, 1 - 2 * busiest_fraction);
  const double wait_s = std::clamp<double>(load.excess_wait_s, -1, 2);
  return std::exp(-kWaitGain * (wait_s - std::clamp(wait_s, -tolerance_s, tolerance_s)));
}

// Fills the per-disk fields of `problem` and returns the jobs' totals.
absl::btree_map<JobId, JobTotals> SumLoads(std::span<const DiskLoad> loads, LevelProblem& problem) {
  for (const DiskLoad& load : loads) problem.bandwidths.push_back(load.streaming_bytes_per_s);
  problem.bandwidths = DivideByMedian(std::move(problem.bandwidths), kBandwidthTolerance);
  absl::btree_map<JobId, JobTotals> jobs;
  for (size_t disk = 0; disk < loads.size(); ++disk) {
    const float other_fraction = loads[disk].other_fraction;
    problem.background_fractions.push_back(other_fraction > 0 ? std::min(other_fraction, 0.9F) : 0);
    for (const JobLoad& load : loads[disk].jobs) {
      if (!IsValid(load)) continue;
      JobTotals& job = jobs[load.job];
      job.weight = load.weight;
      job.is_limited = load.is_limited;
      if (std::isnormal(load.reserved_cost_per_s))
        job.reserved_cost_per_s = std::max<double>(job.reserved_cost_per_s, load.reserved_cost_per_s);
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

// Only the policy of a job's latest file is known, and its other files may lie elsewhere.
bool WritesMostlyTo(const JobTotals& job, const std::vector<ServerId>& disks,
                    const std::vector<ServerId>& servers) {
  double balance = 0;
  for (const auto& [disk, fraction] : job.write_fractions)
    balance += servers.empty() || std::ranges::binary_search(servers, disks[disk]) ? fraction : -fraction;
  return balance > 0;
}

std::vector<size_t> SelectDisks(const std::vector<ServerId>& disks, const std::vector<ServerId>& servers) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < disks.size(); ++index) {
    if (servers.empty() || std::ranges::binary_search(servers, disks[index])) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

struct LoadPlanner::Input {
  size_t disk_count = 0;
  // For each disk that can take new segments.
  std::vector<DiskId> ids;
  std::vector<ServerId> servers;
  std::vector<DiskLoad> loads;
  absl::btree_map<JobId, Writer> writers;
};

void LoadPlanner::RecordAllocation(JobId job, const LayoutPolicy& policy, TimePoint now) {
  if (writers_.size() >= kMaxWriterCount && !writers_.contains(job)) return;
  Writer& writer = writers_[job];
  writer = {policy.servers, now};
  std::ranges::sort(writer.servers);
}

std::span<const double> LoadPlanner::GetPreferences(const ClusterMap& map,
                                                    std::span<const PlacementDisk> statuses, TimePoint now) {
  CollectPlan();
  const bool is_current = plan_.preferences.size() == map.disks.size() && now < start_time_ + plan_.lifetime;
  if (is_current || next_plan_.valid()) return plan_.preferences;
  absl::erase_if(writers_,
                 [now](const auto& entry) { return now - entry.second.allocation_time > kWriterTimeout; });
  const PlacementDisk unreported_status;
  Input input{.disk_count = map.disks.size(), .writers = writers_};
  const double decay =
      mean_rates_.empty()
          ? 0
          : std::exp(-ConvertToSeconds(now - start_time_) / ConvertToSeconds(kRateAverageTime));
  mean_rates_.resize(map.disks.size());
  const size_t max_job_count = std::max(kMinJobLoadsPerDisk, kMaxJobLoadCount / (map.disks.size() + 1));
  for (const DiskInfo& disk : map.disks) {
    const PlacementDisk& status =
        disk.id.value < statuses.size() ? statuses[disk.id.value] : unreported_status;
    if (disk.pool != pool_ || !disk.IsPlaceable() || status.IsFull()) continue;
    input.ids.push_back(disk.id);
    input.servers.push_back(disk.server);
    input.loads.push_back(CopyBusiestJobs(status.load, max_job_count));
    float& rate = input.loads.back().streaming_bytes_per_s;
    rate = SmoothRate(disk.id, rate, decay);
  }
  start_time_ = now;
  // With both policies, the plan is computed on this thread if the system refuses another.
  next_plan_ = std::async(uses_thread_ ? std::launch::async | std::launch::deferred : std::launch::deferred,
                          ComputePlan, std::move(input));
  CollectPlan();
  return plan_.preferences;
}

float LoadPlanner::SmoothRate(DiskId disk, float bytes_per_s, double decay) {
  float& mean = mean_rates_[disk.value];
  if (!std::isnormal(bytes_per_s) || bytes_per_s < 0) return mean = 0;
  // The geometric mean limits the effect of a very high report.
  mean = mean == 0 ? bytes_per_s : bytes_per_s * static_cast<float>(std::pow(mean / bytes_per_s, decay));
  return bytes_per_s < kSuddenRateRatio * mean ? bytes_per_s : mean;
}

void LoadPlanner::CollectPlan() {
  if (next_plan_.valid() && next_plan_.wait_for(0s) != std::future_status::timeout) plan_ = next_plan_.get();
}

LoadPlanner::Plan LoadPlanner::ComputePlan(const Input& input) {
  LevelProblem problem;
  std::map<std::vector<ServerId>, WriterClass> classes;
  double total_time = 0;
  double weighted_log_level = 0;
  size_t entry_count = 0;
  absl::btree_map<JobId, JobTotals> jobs = SumLoads(input.loads, problem);
  for (auto& [id, job] : jobs) {
    const JobDemand demand = job.GetDemand();
    total_time += job.time;
    weighted_log_level += job.time * std::log(demand.current_level);
    const auto writer = input.writers.find(id);
    if (job.write_bandwidth > 0 && writer != input.writers.end() &&
        WritesMostlyTo(job, input.servers, writer->second.servers)) {
      classes[writer->second.servers].jobs.emplace_back(demand, job.write_bandwidth);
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
    writers.disks = SelectDisks(input.servers, servers);
    entry_count += 4 * writers.disks.size();
    if (!writers.disks.empty()) problem.writer_classes.push_back(std::move(writers));
  }

  const std::vector<double> preferences = SolvePreferences(problem);
  Plan plan{std::vector<double>(input.disk_count),
            std::max<Duration>(kMinPlanLifetime, entry_count * kPlanLifetimePerEntry +
                                                     input.ids.size() * kPlanLifetimePerDisk)};
  for (size_t index = 0; index < input.ids.size(); ++index)
    plan.preferences[input.ids[index].value] = preferences[index] * ComputeWaitFactor(input.loads[index]);
  return plan;
}

}  // namespace fairfs
