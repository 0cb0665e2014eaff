#include "fairness/simulation.h"

#include <numeric>

#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

constexpr Duration kRoundTripTime = 200us;
constexpr Duration kReconnectDelay = 100ms;
constexpr Duration kShareWindow = 10s;
constexpr double kMinMeasuredRequestCount = 50;

}  // namespace

Simulation::Simulation(Scenario scenario)
    : scenario_(std::move(scenario)),
      executor_(scenario_.seed),
      start_time_(executor_.GetTime()),
      random_(scenario_.seed),
      placement_disks_(scenario_.disks.size()),
      servers_(scenario_.disks.size()),
      jobs_(scenario_.jobs.size()) {
  for (uint32_t index = 0; index < servers_.size(); ++index) {
    const std::string host = fmt::format("server-{}", index);
    map_.disks.push_back(
        {.id = {index}, .server = {index}, .failure_domain = host, .address = host + ":1", .is_up = true});
  }
  for (size_t index = 0; index < servers_.size(); ++index) StartServer(index);
  PublishJobTable();
  executor_.SchedulePeriodically(kHeartbeatInterval, [this] {
    for (size_t index = 0; index < servers_.size(); ++index)
      placement_disks_[index].load = servers_[index]->queue().GetLoad();
  });
  for (size_t index = 0; index < jobs_.size(); ++index) {
    JobSpec& spec = scenario_.jobs[index];
    if (spec.disk_count == 0) spec.disk_count = servers_.size();
    const std::vector<double> fractions = spec.ComputeReadFractions();
    jobs_[index].read_disks = {fractions.begin(), fractions.end()};
    StartJob(index);
  }
}

void Simulation::StartServer(size_t disk_index) {
  std::unique_ptr<SimulatedServer>& server = servers_[disk_index];
  if (server) stopped_servers_.push_back(std::move(server));
  server = std::make_unique<SimulatedServer>(executor_, network_, map_, map_.disks[disk_index].id,
                                             scenario_.disks[disk_index], scenario_.options);
  server->exchange().SetJobTable(job_table_);
}

void Simulation::UpdateSettings(size_t job_index, const JobSettings& settings) {
  scenario_.jobs[job_index].settings = settings;
  PublishJobTable();
}

void Simulation::PublishJobTable() {
  job_table_ = {.accounts = scenario_.accounts};
  for (const JobSpec& job : scenario_.jobs) job_table_.jobs.push_back(job.settings);
  for (const auto& server : servers_) server->exchange().SetJobTable(job_table_);
}

void Simulation::RotateFiles() {
  for (Job& job : jobs_) job.next_offset = 0;
}

void Simulation::StopJob(size_t job_index) { ++jobs_[job_index].run_index; }

void Simulation::StartJob(size_t job_index) {
  const JobSpec& spec = scenario_.jobs[job_index];
  if (spec.requests_per_s > 0) return ScheduleArrival(job_index, jobs_[job_index].run_index);
  for (uint32_t rank = 0; rank < spec.process_count; ++rank) StartProcess(job_index, rank);
}

void Simulation::StartProcess(size_t job_index, uint32_t rank) {
  auto process =
      std::make_shared<Process>(Process{.job_index = job_index,
                                        .run_index = jobs_[job_index].run_index,
                                        .rank = rank,
                                        .notes = NoteTracker(ClientId{random_()}, executor_.GetTime())});
  executor_.ScheduleAfter(random_() % 1000 * 10us, [this, process] { StartRequest(process); });
}

void Simulation::ScheduleArrival(size_t job_index, uint64_t run_index) {
  const double seconds =
      std::exponential_distribution<double>(scenario_.jobs[job_index].requests_per_s)(random_);
  executor_.ScheduleAfter(ConvertFromSeconds(seconds), [this, job_index, run_index] {
    if (run_index != jobs_[job_index].run_index) return;
    StartProcess(job_index, 0);
    ScheduleArrival(job_index, run_index);
  });
}

void Simulation::PlaceNextSegment(size_t job_index, uint64_t segment_index) {
  const JobSpec& spec = scenario_.jobs[job_index];
  Job& job = jobs_[job_index];
  PlacementRequest request{
      .segment_index = segment_index, .file_seed = job_index, .job = MakeJobId(spec.settings.name)};
  for (uint32_t index = 0; index < spec.disk_count && spec.disk_count < servers_.size(); ++index) {
    request.policy.servers.push_back({spec.first_disk + index});
  }
  if (scenario_.options.is_placement_enabled) {
    planner_.RecordAllocation(MakeJobId(spec.settings.name), request.policy, executor_.GetTime());
    request.disk_preferences = planner_.GetPreferences(map_, placement_disks_, executor_.GetTime());
  }
  if (job.segment_size == 0) job.segment_size = ChooseSegmentSize(map_, request.policy);
  job.segment_index = segment_index;
  job.pairs = PlaceSegment(map_, placement_disks_, request).value();
  SegmentLayout layout{.stripe_unit = static_cast<uint32_t>(spec.request_size), .seed = random_()};
  for (uint32_t index = 0; index < job.pairs.size(); ++index)
    layout.targets.push_back({{index}, job.pairs[index].weight});
  job.stripe_map.emplace(std::move(layout));
}

std::vector<uint32_t> Simulation::ChooseDisks(const Process& process) {
  const JobSpec& spec = scenario_.jobs[process.job_index];
  Job& job = jobs_[process.job_index];
  if (!spec.IsWriter()) return {spec.first_disk + job.read_disks(random_)};
  if (spec.pattern == AccessPattern::kPinnedWrite) {
    const uint32_t primary = spec.first_disk + process.rank % (spec.disk_count / 2) * 2;
    return {primary, primary + 1};
  }
  if (job.segment_size == 0) PlaceNextSegment(process.job_index, 0);
  const uint64_t offset = std::exchange(job.next_offset, job.next_offset + spec.request_size);
  const uint64_t segment_index = GetSegmentIndex(offset, job.segment_size);
  if (segment_index != job.segment_index) PlaceNextSegment(process.job_index, segment_index);
  const WeightedPair& pair = job.pairs[job.stripe_map.value().GetGroup(offset).value];
  return {pair.primary.value, pair.secondary.value};
}

void Simulation::StartRequest(const ProcessPointer& process) {
  if (process->run_index != jobs_[process->job_index].run_index) return;
  process->disks = ChooseDisks(*process);
  process->start_time = executor_.GetTime();
  process->ordering_key = executor_.GetWallTime();
  SendAttempt(process);
}

uint32_t Simulation::GetStripeWidth(size_t job_index) const {
  const JobSpec& spec = scenario_.jobs[job_index];
  if (spec.pattern == AccessPattern::kPinnedWrite) return 1;
  return spec.IsWriter() ? jobs_[job_index].pairs.size() : DivideRoundingUp(spec.disk_count, 2);
}

RequestTag Simulation::BuildTag(const Process& process) {
  const JobSpec& spec = scenario_.jobs[process.job_index];
  RequestTag tag{.job = MakeJobId(spec.settings.name),
                 .ordering_key = process.ordering_key,
                 .client_wait = executor_.GetTime() - process.start_time,
                 .note = process.notes.BuildNote(executor_.GetTime()),
                 .stripe_width = GetStripeWidth(process.job_index)};
  if (spec.note_fault == NoteFault::kZero) tag.note = {};
  if (spec.note_fault == NoteFault::kStale) tag.note.total_cost = random_() % (tag.note.total_cost + 1);
  if (spec.note_fault == NoteFault::kAbsurd) tag.note = {{random_()}, random_(), Duration(random_())};
  return tag;
}

void Simulation::SendAttempt(const ProcessPointer& process) {
  if (process->run_index != jobs_[process->job_index].run_index) return;
  const auto retry_after = [this, process](Duration delay) {
    executor_.ScheduleAfter(delay, [this, process] { SendAttempt(process); });
  };
  if (std::ranges::any_of(process->disks, [&](uint32_t disk) { return servers_[disk]->IsStopped(); })) {
    return retry_after(kReconnectDelay);
  }
  const JobSpec& spec = scenario_.jobs[process->job_index];
  const RequestTag tag = BuildTag(*process);
  AdmissionController& admission = servers_[process->disks[0]]->admission();
  if (const auto deferral = admission.Admit(tag, spec.request_size))
    return retry_after(deferral->retry_delay);

  process->pending_count = process->disks.size();
  process->cost = 0;
  const auto finish_copy = [this, process, retry_after, &admission, &spec,
                            job = tag.job](std::optional<uint64_t> cost) {
    if (process->cost) process->cost = cost;
    if (--process->pending_count > 0) return;
    admission.Release(job, spec.request_size);
    process->cost ? PaceRequest(process, *process->cost) : retry_after(kReconnectDelay);
  };
  for (const uint32_t disk : process->disks) {
    servers_[disk]->Submit({.tag = tag,
                            .is_write = spec.IsWriter(),
                            .is_random = spec.pattern == AccessPattern::kRandomRead,
                            .size = spec.request_size,
                            .done = finish_copy});
  }
}

void Simulation::PaceRequest(const ProcessPointer& process, uint64_t cost) {
  const JobSpec& spec = scenario_.jobs[process->job_index];
  // The tag's client_wait already covers the time in the server.
  const Duration delay =
      servers_[process->disks[0]]->queue().PaceCompletion(BuildTag(*process), spec.request_size, 0s);
  if (delay == 0s) return FinishRequest(process, cost);
  executor_.ScheduleAfter(delay, [this, process, cost] { FinishRequest(process, cost); });
}

void Simulation::FinishRequest(const ProcessPointer& process, uint64_t cost) {
  const JobSpec& spec = scenario_.jobs[process->job_index];
  Job& job = jobs_[process->job_index];
  process->notes.RecordReceipt({.cost = cost});
  const size_t bin = (executor_.GetTime() - start_time_) / kBinTime;
  job.binned_bytes.resize(bin + 1);
  job.binned_bytes[bin] += spec.request_size;
  job.latencies.push_back(executor_.GetTime() - process->start_time);
  if (spec.requests_per_s == 0)
    executor_.ScheduleAfter(kRoundTripTime, [this, process] { StartRequest(process); });
}

double Simulation::GetRate(size_t job_index, Duration begin, Duration end) const {
  const std::vector<uint64_t>& bins = jobs_[job_index].binned_bytes;
  const auto find_bin = [&](Duration time) {
    return bins.begin() + std::min<ptrdiff_t>(time / kBinTime, bins.size());
  };
  return std::accumulate(find_bin(begin), find_bin(end), 0.0) / ConvertToSeconds(end - begin);
}

Duration Simulation::GetLatencyPercentile(size_t job_index, double fraction) const {
  std::vector<Duration> latencies = jobs_[job_index].latencies;
  std::ranges::sort(latencies);
  return latencies.empty() ? Duration::max()
                           : latencies[static_cast<size_t>(fraction * (latencies.size() - 1))];
}

void Simulation::ResetStatistics() {
  for (Job& job : jobs_) job.latencies.clear();
  for (const auto& server : servers_) server->totals() = {};
}

Duration Simulation::GetMaxQueueTime() const {
  Duration max_time{};
  for (const auto& server : servers_) max_time = std::max(max_time, server->totals().max_queue_time);
  return max_time;
}

std::vector<double> Simulation::GetCapacities() const {
  std::vector<double> capacities;
  for (size_t index = 0; index < servers_.size(); ++index) {
    const DiskTotals& totals = servers_[index]->totals();
    capacities.push_back(totals.bytes == 0 ? scenario_.disks[index].streaming_bytes_per_s
                                           : totals.bytes / ConvertToSeconds(totals.busy_time));
  }
  return capacities;
}

MixResult MeasureMix(Simulation& simulation, Duration warmup, Duration duration, int rotation_count) {
  for (int rotation = 0; rotation <= rotation_count; ++rotation) {
    if (rotation > 0) simulation.RotateFiles();
    simulation.RunFor(warmup / (rotation_count + 1));
  }
  simulation.ResetStatistics();
  simulation.RunFor(duration);
  const Duration end = warmup + duration;
  const std::vector<JobSpec>& jobs = simulation.scenario().jobs;
  const std::vector<double> ideal_rates = ComputeIdealRates(jobs, simulation.GetCapacities());
  const double ideal_total = std::accumulate(ideal_rates.begin(), ideal_rates.end(), 0.0);
  MixResult result{.min_share = std::numeric_limits<double>::infinity(),
                   .max_queue_time = simulation.GetMaxQueueTime()};
  for (size_t index = 0; index < jobs.size(); ++index) {
    result.throughput_ratio += simulation.GetRate(index, warmup, end) / ideal_total;
    if (ideal_rates[index] * ConvertToSeconds(kShareWindow) <
        kMinMeasuredRequestCount * jobs[index].request_size) {
      ++result.unmeasured_job_count;
      continue;
    }
    for (Duration begin = warmup; begin + kShareWindow <= end; begin += Simulation::kBinTime) {
      const double share = simulation.GetRate(index, begin, begin + kShareWindow) / ideal_rates[index];
      if (share >= result.min_share) continue;
      result.min_share = share;
      result.worst_job_index = index;
    }
  }
  return result;
}

}  // namespace fairfs
