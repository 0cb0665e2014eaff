#include "fairness/scenario.h"

#include <algorithm>
#include <numeric>
#include <random>

namespace fairfs {
namespace {

constexpr DiskModel kDiskProfiles[] = {
    {60 * kMiB, 12ms, 2ms}, kReferenceDisk, {250 * kMiB, 4ms, 1ms}, {500 * kMiB, 100us, 50us}};

// The constraint that the load which must lie on some range of disks puts on the level (bytes per weight).
struct Bottleneck {
  double level = std::numeric_limits<double>::infinity();
  size_t begin = 0;
  size_t end = 0;
};

// Disk bytes per second: `constant + slope * level`.
struct LinearLoad {
  double constant = 0;
  double slope = 0;

  void Add(const LinearLoad& other, double factor = 1) {
    constant += other.constant * factor;
    slope += other.slope * factor;
  }
};

// Returns the copies of each byte of a writer that must lie in [begin, end). A disk holds at most one copy.
double CountForcedCopies(const FairnessJob& job, size_t begin, size_t end) {
  const size_t job_end = job.first_disk + job.disk_count;
  const size_t inside_count =
      std::clamp(job_end, begin, end) - std::clamp<size_t>(job.first_disk, begin, end);
  return 2 - std::min<size_t>(job.disk_count - inside_count, 2);
}

bool ReadsFromRange(const FairnessJob& job, size_t begin, size_t end) {
  const std::vector<double> fractions = job.ComputeReadFractions();
  for (size_t disk = std::max<size_t>(begin, job.first_disk);
       disk < std::min<size_t>(end, job.first_disk + job.disk_count); ++disk) {
    if (fractions[disk - job.first_disk] > 0) return true;
  }
  return false;
}

// The jobs' disks are ranges, so this checks Hall's condition for each range of disks. Ignoring other sets of
// disks can only make the ideal more demanding.
Bottleneck FindBottleneck(const std::vector<FairnessJob>& jobs, const std::vector<double>& rates,
                          const std::vector<double>& capacities) {
  // For each disk: the loads that a range must carry if it reaches that disk and begins at or before some
  // other.
  std::vector<std::vector<std::pair<size_t, LinearLoad>>> write_loads(capacities.size());
  std::vector<LinearLoad> read_loads(capacities.size());
  for (size_t index = 0; index < jobs.size(); ++index) {
    const FairnessJob& job = jobs[index];
    const LinearLoad load{rates[index], rates[index] > 0 ? 0 : job.settings.weight};
    const size_t last = job.first_disk + job.disk_count - 1;
    if (job.IsWriter()) {
      write_loads[last - 1].emplace_back(job.first_disk, load);
      write_loads[last].emplace_back(job.first_disk + 1, load);
      continue;
    }
    const std::vector<double> fractions = job.ComputeReadFractions();
    for (size_t disk = 0; disk < job.disk_count; ++disk)
      read_loads[job.first_disk + disk].Add(load, fractions[disk]);
  }
  Bottleneck bottleneck;
  for (size_t begin = 0; begin < capacities.size(); ++begin) {
    LinearLoad load;
    double capacity = 0;
    for (size_t last = begin; last < capacities.size(); ++last) {
      capacity += capacities[last];
      load.Add(read_loads[last]);
      for (const auto& [first, write_load] : write_loads[last]) {
        if (first >= begin) load.Add(write_load);
      }
      if (load.slope == 0) continue;
      const double level = (capacity - load.constant) / load.slope;
      if (level < bottleneck.level) bottleneck = {level, begin, last + 1};
    }
  }
  return bottleneck;
}

}  // namespace

std::vector<double> FairnessJob::ComputeFileFractions() const {
  std::vector<double> fractions;
  for (uint32_t rank = 1; rank <= (zipf_exponent == 0 ? 1 : disk_count / 2); ++rank)
    fractions.push_back(std::pow(rank, -zipf_exponent));
  const double sum = std::accumulate(fractions.begin(), fractions.end(), 0.0);
  for (double& fraction : fractions) fraction /= sum;
  std::ranges::shuffle(fractions, std::mt19937_64(MakeJobId(settings.name).value));
  return fractions;
}

std::pair<uint32_t, uint32_t> FairnessJob::GetFileDisks(size_t file_index) const {
  const bool is_last = zipf_exponent == 0 || file_index + 1 == disk_count / 2;
  return {first_disk + 2 * file_index, is_last ? disk_count - 2 * file_index : 2};
}

std::vector<double> FairnessJob::ComputeReadFractions() const {
  if (!measured_read_fractions.empty()) return measured_read_fractions;
  const std::vector<double> file_fractions = ComputeFileFractions();
  std::vector<double> fractions;
  for (size_t index = 0; index < file_fractions.size(); ++index) {
    const uint32_t count = GetFileDisks(index).second;
    fractions.insert(fractions.end(), count, file_fractions[index] / count);
  }
  return fractions;
}

std::vector<double> ComputeIdealRates(const std::vector<FairnessJob>& jobs,
                                      const std::vector<double>& capacities) {
  std::vector<double> rates(jobs.size());
  while (std::ranges::count(rates, 0.0) > 0) {
    const Bottleneck bottleneck = FindBottleneck(jobs, rates, capacities);
    for (size_t index = 0; index < jobs.size(); ++index) {
      const FairnessJob& job = jobs[index];
      if (rates[index] > 0) continue;
      const bool is_bound = job.IsWriter() ? CountForcedCopies(job, bottleneck.begin, bottleneck.end) > 0
                                           : ReadsFromRange(job, bottleneck.begin, bottleneck.end);
      if (is_bound) rates[index] = std::max(bottleneck.level * job.settings.weight, 1e-9);
    }
  }
  return rates;
}

FairnessScenario GenerateMix(uint64_t seed, const MixLimits& limits) {
  std::mt19937_64 random(MixBits(seed));
  const auto draw_uniform = [&] { return std::uniform_real_distribution<double>()(random); };
  const auto draw_log_uniform = [&](double low, double high) {
    return low * std::pow(high / low, draw_uniform());
  };

  FairnessScenario scenario{.seed = seed, .has_late_timers = true};
  const uint32_t disk_count = std::lround(draw_log_uniform(limits.min_disk_count, limits.max_disk_count));
  scenario.disks.assign(disk_count,
                        limits.disk_model.value_or(kDiskProfiles[random() % std::size(kDiskProfiles)]));
  if (limits.disk_bytes_per_s != 0) {
    for (DiskModel& disk : scenario.disks) disk.bandwidth_bytes_per_s = limits.disk_bytes_per_s;
    scenario.cache_bytes =
        scenario.cache_bytes * limits.disk_bytes_per_s / kReferenceDisk.bandwidth_bytes_per_s;
  }
  const double max_weight = std::pow(10, random() % 4);
  const size_t job_count = std::lround(draw_log_uniform(2, limits.max_job_count));
  for (size_t index = 0; index < job_count; ++index) {
    FairnessJob job{
        .settings = {.name = fmt::format("job-{}", index), .weight = draw_log_uniform(1, max_weight)}};
    job.pattern = draw_uniform() < 0.7 ? FairnessPattern::kStripedWrite : FairnessPattern::kStreamRead;
    job.disk_count = draw_uniform() < 0.4 ? disk_count : std::lround(draw_log_uniform(2, disk_count));
    job.first_disk = random() % (disk_count - job.disk_count + 1);
    if (!job.IsWriter() && draw_uniform() < 0.3) job.zipf_exponent = 0.99;
    scenario.jobs.push_back(job);
  }

  // Each job is backlogged: it keeps between 0.3 and 3 seconds of its share in flight.
  const std::vector<double> rates = ComputeIdealRates(
      scenario.jobs, std::vector<double>(disk_count, scenario.disks[0].bandwidth_bytes_per_s));
  for (size_t index = 0; index < job_count; ++index) {
    FairnessJob& job = scenario.jobs[index];
    job.request_size = (job.IsWriter() ? 64 * kKiB : 256 * kKiB) << random() % 3;
    const double count = rates[index] * draw_log_uniform(0.3, 3) / job.request_size;
    job.process_count = std::max<uint32_t>(count, 8);
  }
  return scenario;
}

}  // namespace fairfs
