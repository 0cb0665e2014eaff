#include "fairness/simulation.h"

#include <spdlog/spdlog.h>

#include <numeric>

namespace fairfs {
namespace {

constexpr Duration kRegistrationTime = 10s;
constexpr Duration kShareWindow = 10s;
constexpr double kMinJudgedRequestCount = 50;
// An input file must not be read from the caches. So it is either twice their size, or lasts this long.
constexpr double kInputSeconds = 15;

DiskOptions BuildScenarioDiskOptions(const FairnessScenario& scenario) {
  DiskOptions options{.scheduler = scenario.options};
  options.engine.cache_bytes = scenario.cache_bytes;
  return options;
}

// Returns the sets of jobs whose rates are judged together.
std::vector<std::vector<size_t>> GroupJobs(const std::vector<FairnessJob>& jobs,
                                           const std::vector<double>& rates) {
  std::vector<size_t> indexes(jobs.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return jobs[index].settings.weight; });
  const auto count_requests = [&](size_t index) {
    return rates[index] * ConvertToSeconds(kShareWindow) / jobs[index].request_size;
  };
  std::vector<std::vector<size_t>> groups;
  // A group spans at most a factor of two in weight, unless it is owed too few requests.
  double request_count = 0;
  for (const size_t index : indexes) {
    if (count_requests(index) >= kMinJudgedRequestCount) continue;
    if (groups.empty() || (request_count >= kMinJudgedRequestCount &&
                           jobs[index].settings.weight > 2 * jobs[groups.back().front()].settings.weight)) {
      groups.emplace_back();
      request_count = 0;
    }
    groups.back().push_back(index);
    request_count += count_requests(index);
  }
  if (groups.size() > 1 && request_count < kMinJudgedRequestCount) {
    std::ranges::copy(groups.back(), std::back_inserter(groups[groups.size() - 2]));
    groups.pop_back();
  }
  for (const size_t index : indexes) {
    if (count_requests(index) >= kMinJudgedRequestCount) groups.push_back({index});
  }
  return groups;
}

}  // namespace

Simulation::Simulation(FairnessScenario scenario)
    : scenario_(std::move(scenario)),
      executor_(scenario_.seed),
      cluster_(executor_, executor_,
               {.has_late_timers = scenario_.has_late_timers,
                .disk = BuildScenarioDiskOptions(scenario_),
                .is_placement_load_aware = scenario_.is_placement_load_aware}) {
  spdlog::set_level(spdlog::level::err);
  for (const DiskModel& model : scenario_.disks) cluster_.AddServer(1, 1, scenario_.disk_size, model);
  executor_.RunFor(kRegistrationTime);
  for (FairnessJob& spec : scenario_.jobs) {
    if (spec.disk_count == 0) spec.disk_count = scenario_.disks.size();
    jobs_.emplace_back(executor_, cluster_, spec, scenario_.disks.size());
  }
  PrepareInputs();
  for (const AccountSettings& account : scenario_.accounts) {
    administrator_.CallMetadata(SetAccountRequest{.name = account.name, .weight = account.weight}, {},
                                [](const Result<EmptyReply>& reply) { FAIRFS_CHECK(reply); });
  }
  executor_.RunFor(1s);
  for (const FairnessJob& spec : scenario_.jobs) UpdateSettings(spec.settings);
  executor_.RunFor(4s);
  start_time_ = executor_.GetTime();
  ResetStatistics();
  for (SimulatedJob& job : jobs_) job.Start(start_time_);
}

void Simulation::PrepareInputs() {
  std::vector<double> bandwidths;
  bandwidths.reserve(scenario_.disks.size());
  for (const DiskModel& model : scenario_.disks) bandwidths.push_back(model.bandwidth_bytes_per_s);
  const std::vector<double> rates = ComputeIdealRates(scenario_.jobs, bandwidths);
  for (size_t index = 0; index < jobs_.size(); ++index) {
    const FairnessJob& spec = scenario_.jobs[index];
    if (!spec.HasInput()) continue;
    const uint64_t size = rates[index] * kInputSeconds + 2 * spec.process_count * spec.request_size;
    jobs_[index].PrepareInput(
        spec.input_size != 0 ? spec.input_size : std::min(size, 2 * scenario_.cache_bytes * spec.disk_count));
    FAIRFS_CHECK(executor_.RunUntil([&] { return jobs_[index].IsIdle(); }, 1h));
  }
}

void Simulation::UpdateSettings(const JobSettings& settings) {
  administrator_.CallMetadata(SetJobRequest{.name = settings.name,
                                            .weight = settings.weight,
                                            .reservation_bytes_per_s = settings.reservation_bytes_per_s,
                                            .limit_bytes_per_s = settings.limit_bytes_per_s,
                                            .account = settings.account},
                              {}, [](const Result<JobSettings>& reply) { FAIRFS_CHECK(reply); });
}

void Simulation::DrainDisk(uint32_t disk_index) {
  administrator_.CallMetadata(SetDiskModeRequest{.disk = {disk_index}, .mode = DiskMode::kDraining}, {},
                              [](const Result<EmptyReply>& reply) { FAIRFS_CHECK(reply); });
}

void Simulation::ScrubDisk(uint32_t disk_index, std::vector<Result<ScrubReply>>& replies) {
  const Store& store = cluster_.GetShard({disk_index}).disks().front()->engine()->GetStore();
  for (const GroupId group : store.ListGroups()) {
    for (const ObjectSummary& summary : store.ListObjects({group}, SIZE_MAX)) {
      SendRequest(*transport_, fmt::format("storage{}:1", disk_index),
                  ScrubRequest{{disk_index}, Epoch{1}, summary.object}, 1h,
                  [&replies](Result<ScrubReply> reply) { replies.push_back(std::move(reply)); });
    }
  }
}

void Simulation::RotateFiles() {
  for (SimulatedJob& job : jobs_) job.RotateFile();
}

ShardStatistics Simulation::FetchStatistics(uint32_t disk_index) {
  std::optional<ShardStatistics> statistics;
  SendRequest(*transport_, fmt::format("storage{}:1", disk_index), GetShardStatisticsRequest{}, 1s,
              [&](Result<ShardStatistics> reply) { statistics = reply.value(); });
  executor_.RunUntil([&] { return statistics.has_value(); });
  return statistics.value();
}

const DiskEngine& Simulation::GetEngine(uint32_t disk_index) const {
  return *cluster_.GetShard({disk_index}).disks().front()->engine();
}

Duration Simulation::GetMaxQueueTime() const {
  Duration max_time{};
  for (uint32_t disk = 0; disk < scenario_.disks.size(); ++disk) {
    for (const auto& [job, counters] : GetEngine(disk).GetJobCounters())
      max_time = std::max(max_time, counters.max_queue_time);
  }
  return max_time;
}

Duration Simulation::GetMaxQueueTime(size_t job_index) const {
  const JobId job = MakeJobId(scenario_.jobs[job_index].settings.name);
  Duration max_time{};
  for (uint32_t disk = 0; disk < scenario_.disks.size(); ++disk)
    max_time = std::max(max_time, GetEngine(disk).GetJobCounters()[job].max_queue_time);
  return max_time;
}

void Simulation::ResetStatistics() {
  for (SimulatedJob& job : jobs_) job.latencies().clear();
  initial_totals_.clear();
  for (uint32_t disk = 0; disk < scenario_.disks.size(); ++disk)
    initial_totals_.push_back({GetEngine(disk).GetDiskCounters().busy_time, GetEngine(disk).GetTurnCounters(),
                               GetEngine(disk).GetJobCounters()});
}

Duration Simulation::GetLatencyPercentile(size_t job_index, double fraction) const {
  std::vector<Duration> latencies = jobs_[job_index].latencies();
  std::ranges::sort(latencies);
  return latencies.empty() ? Duration::max()
                           : latencies[static_cast<size_t>(fraction * (latencies.size() - 1))];
}

double Simulation::GetDeadlineFraction() const {
  double turn_count = 1;
  double deadline_turn_count = 0;
  for (uint32_t disk = 0; disk < scenario_.disks.size(); ++disk) {
    const TurnCounters& turns = GetEngine(disk).GetTurnCounters();
    turn_count += turns.turn_count - initial_totals_[disk].turns.turn_count;
    deadline_turn_count += turns.deadline_turn_count - initial_totals_[disk].turns.deadline_turn_count;
  }
  return deadline_turn_count / turn_count;
}

Duration Simulation::GetBusyTime(uint32_t disk_index) const {
  return GetEngine(disk_index).GetDiskCounters().busy_time - initial_totals_[disk_index].busy_time;
}

std::vector<double> Simulation::ComputeMeasuredIdealRates() const {
  std::vector<double> capacities;
  absl::flat_hash_map<std::pair<JobId, uint32_t>, double> read_bytes;
  absl::flat_hash_map<JobId, double> total_read_bytes;
  for (uint32_t disk = 0; disk < scenario_.disks.size(); ++disk) {
    double bytes = 0;
    for (const auto& [job, counters] : GetEngine(disk).GetJobCounters()) {
      const auto entry = initial_totals_[disk].jobs.find(job);
      const JobCounters initial = entry == initial_totals_[disk].jobs.end() ? JobCounters{} : entry->second;
      total_read_bytes[job] += read_bytes[{job, disk}] = counters.read_bytes - initial.read_bytes;
      bytes += counters.read_bytes + counters.write_bytes + counters.replica_write_bytes -
               (initial.read_bytes + initial.write_bytes + initial.replica_write_bytes);
    }
    const double bandwidth = scenario_.disks[disk].bandwidth_bytes_per_s;
    capacities.push_back(GetBusyTime(disk) < 1s ? bandwidth : bytes / ConvertToSeconds(GetBusyTime(disk)));
  }
  std::vector<FairnessJob> jobs = scenario_.jobs;
  for (FairnessJob& job : jobs) {
    const JobId id = MakeJobId(job.settings.name);
    for (uint32_t index = 0; index < job.disk_count && total_read_bytes[id] > 0; ++index)
      job.measured_read_fractions.push_back(read_bytes[{id, job.first_disk + index}] / total_read_bytes[id]);
  }
  return ComputeIdealRates(jobs, capacities);
}

MixResult MeasureMix(Simulation& simulation, Duration warmup, Duration duration, int rotation_count) {
  for (int rotation = 0; rotation <= rotation_count; ++rotation) {
    if (rotation > 0) simulation.RotateFiles();
    simulation.RunFor(warmup / (rotation_count + 1));
  }
  simulation.ResetStatistics();
  simulation.RunFor(duration);
  const Duration end = warmup + duration;
  const std::vector<FairnessJob>& jobs = simulation.scenario().jobs;
  const std::vector<double> ideal_rates = simulation.ComputeMeasuredIdealRates();
  MixResult result{.min_share = std::numeric_limits<double>::infinity(),
                   .min_individual_share = std::numeric_limits<double>::infinity(),
                   .min_promised_share = std::numeric_limits<double>::infinity(),
                   .max_queue_time = simulation.GetMaxQueueTime(),
                   .deadline_fraction = simulation.GetDeadlineFraction()};
  double total_rate = 0;
  double total_weight = 0;
  for (size_t index = 0; index < jobs.size(); ++index) {
    total_rate += simulation.GetRate(index, warmup, end);
    total_weight += jobs[index].settings.weight;
    if (jobs[index].process_count * jobs[index].request_size <= ideal_rates[index])
      result.max_latency = std::max(result.max_latency, simulation.GetLatencyPercentile(index, 1));
  }
  result.throughput_ratio = total_rate / std::accumulate(ideal_rates.begin(), ideal_rates.end(), 0.0);

  for (const std::vector<size_t>& group : GroupJobs(jobs, ideal_rates)) {
    double ideal_rate = 0;
    double promised_rate = 0;
    double request_size = 0;
    GroupResult& group_result = result.groups.emplace_back(
        GroupResult{.job_indexes = group,
                    .min_share = std::numeric_limits<double>::infinity(),
                    .min_promised_share = std::numeric_limits<double>::infinity()});
    for (const size_t index : group) {
      ideal_rate += ideal_rates[index];
      group_result.owed_request_count +=
          ideal_rates[index] * ConvertToSeconds(kShareWindow) / jobs[index].request_size;
      promised_rate += std::min(ideal_rates[index], total_rate * jobs[index].settings.weight / total_weight);
      request_size = std::max<double>(request_size, jobs[index].request_size);
    }
    // If all such jobs together are owed too few requests, the one that is in progress counts too.
    const double rounding_rate = request_size / ConvertToSeconds(kShareWindow);
    const bool is_coarse = ideal_rate < kMinJudgedRequestCount * rounding_rate;
    for (Duration begin = warmup; begin + kShareWindow <= end; begin += Simulation::kBinTime) {
      double rate = is_coarse ? rounding_rate : 0;
      for (const size_t index : group) rate += simulation.GetRate(index, begin, begin + kShareWindow);
      group_result.min_share = std::min(group_result.min_share, rate / ideal_rate);
      group_result.min_promised_share = std::min(group_result.min_promised_share, rate / promised_rate);
    }
    result.min_promised_share = std::min(result.min_promised_share, group_result.min_promised_share);
    if (group.size() == 1 && !is_coarse)
      result.min_individual_share = std::min(result.min_individual_share, group_result.min_share);
    if (group_result.min_share >= result.min_share) continue;
    result.min_share = group_result.min_share;
    result.worst_job_index = group.front();
  }
  return result;
}

}  // namespace fairfs
