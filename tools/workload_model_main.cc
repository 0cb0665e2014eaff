// Runs a workload file on the production client, metadata and storage code in virtual time:
//   workload_model WORKLOAD.toml OUTPUT_DIRECTORY [KEY=VALUE ...]
// The result is deterministic and independent of the machine's load, and has no CPU cost. The keys on_s
// and off_s are ignored. A fault that stops a server only disconnects it.
// Clients write zeros. The extra key round_trip_ms sets the network's delay, and late_timers=true delays the
// servers' timers as a busy machine does. With plant_bases=true, each input file starts as a migrated one,
// which is much quicker than writing and migrating it. link_schedule.h has the keys that limit the servers'
// links.
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "base_planter.h"
#include "bench/disk_files.h"
#include "bench/job_context.h"
#include "bench/physical_limit.h"
#include "bench/report.h"
#include "fakes/manual_executor.h"
#include "link_schedule.h"
#include "migration/file_migrator.h"
#include "model_cluster.h"
#include "storage_server/disk_options.h"

namespace fairfs {
namespace {

// Adds the servers of `workload` to `cluster`, and returns their description.
ClusterConfig AddServers(const Workload& workload, ModelCluster& cluster) {
  const DiskModelConfig disk = workload.disk_model.value_or(DiskModelConfig{});
  const DiskModel model = BuildDiskModel(disk);
  const std::vector<uint64_t> disk_sizes = ChooseDiskSizes(workload, kTiB).value();
  ClusterConfig config;
  for (const uint64_t disk_size : disk_sizes) {
    cluster.AddServer(/*shard_count=*/1, workload.disks_per_server, disk_size, model);
    config.storage_servers.emplace_back().disks.assign(workload.disks_per_server,
                                                       {.size = disk_size, .model = disk});
  }
  return config;
}

// Returns the means over the disks, without flash, of their totals since the start.
ResourceUsage SampleTotals(const ModelCluster& cluster, uint32_t disks_per_server) {
  const double disk_count = static_cast<double>(cluster.shards().size()) * disks_per_server;
  ResourceUsage totals;
  for (const StorageShard& shard : cluster.shards()) {
    for (const auto& disk : shard.disks()) {
      if (disk->slot() >= disks_per_server) continue;
      const DiskCounters counters = disk->engine()->GetDiskCounters();
      totals.disk_busy_fraction += ConvertToSeconds(counters.busy_time) / disk_count;
      totals.seeks_per_disk_s += static_cast<double>(counters.seek_count) / disk_count;
      totals.flushes_per_disk_s += static_cast<double>(counters.flush_count) / disk_count;
    }
  }
  return totals;
}

// Prints the bytes that the flash drives have written for each byte of their jobs.
void PrintFlashWriteAmplification(const ModelCluster& cluster, uint32_t disks_per_server) {
  double device_bytes = 0;
  double job_bytes = 0;
  for (const StorageShard& shard : cluster.shards()) {
    for (const auto& disk : shard.disks()) {
      if (disk->slot() < disks_per_server) continue;
      device_bytes += static_cast<double>(disk->engine()->GetDiskCounters().device_write_bytes);
      for (const auto& [job, counters] : disk->engine()->GetJobCounters())
        job_bytes += static_cast<double>(counters.write_bytes + counters.replica_write_bytes);
    }
  }
  if (job_bytes != 0) fmt::print("Write amplification of flash: {:.3f}\n", device_bytes / job_bytes);
}

class ModelJob {
 public:
  ModelJob(Executor& executor, ModelCluster& cluster, JobSpec spec, uint16_t index, uint64_t seed)
      : executor_(executor),
        spec_(std::move(spec)),
        index_(index),
        random_(seed),
        zeros_(spec_.request_size),
        barrier_([&executor](Task task) { executor.Post(std::move(task)); }, spec_.barrier_every,
                 spec_.process_count) {
    for (uint32_t rank = 0; rank < spec_.process_count; ++rank) {
      ClientCore& client =
          rank % spec_.processes_per_client == 0 ? cluster.AddClient() : cluster.GetLastClient();
      processes_.push_back({rank, &client, RequestGenerator(spec_, rank, seed)});
    }
  }

  // Appends the requests that start before `duration` to `rows`.
  void Start(Duration duration, std::vector<TraceRow>& rows) {
    rows_ = &rows;
    start_time_ = executor_.GetTime();
    end_time_ = start_time_ + std::min(duration, spec_.schedule.stop);
    arrival_time_ = start_time_ + spec_.schedule.start;
    for (Process& process : processes_) {
      for (uint32_t slot = 0; slot < spec_.queue_depth; ++slot) PlanRequest(process);
    }
  }
  void CloseFiles() {
    for (Process& process : processes_) {
      if (process.handle) CloseFile(process);
    }
  }
  bool IsIdle() const { return pending_count_ == rotation_waiters_.size(); }
  const JobMeasurements& totals() const { return totals_; }

 private:
  struct Process {
    uint32_t rank = 0;
    ClientCore* client = nullptr;
    RequestGenerator generator;
    std::shared_ptr<FileHandle> handle;
    uint32_t file_index = 0;
    std::vector<Task> open_waiters;  // Not empty while a file is being opened.
  };

  Duration DrawDelay(double mean_seconds) {
    return ConvertFromSeconds(mean_seconds * std::exponential_distribution<double>()(random_));
  }
  PathReference GetPath(const Process& process, uint32_t file_index) const {
    return {.path =
                fmt::format("{}.{}.{}", index_, spec_.has_file_per_process ? process.rank : 0, file_index)};
  }

  void PlanRequest(Process& process) {
    PlannedRequest request;
    while ((request = process.generator.GenerateRequest()).length == 0) barrier_.CompleteStep(request.step);
    barrier_.RunWhenReleased(request.step, [this, &process, request] { ScheduleRequest(process, request); });
  }

  void ScheduleRequest(Process& process, const PlannedRequest& request) {
    const TimePoint time = spec_.rate_per_s > 0 ? arrival_time_ += DrawDelay(1 / spec_.rate_per_s)
                                                : std::max(executor_.GetTime(), arrival_time_) +
                                                      DrawDelay(spec_.think_ms / 1000);
    if (time >= end_time_ || (spec_.is_preparation && request.file_index != 0)) return;
    ++pending_count_;
    executor_.ScheduleAt(time, [this, &process, request, time] { OpenFile(process, request, time); });
  }

  void OpenFile(Process& process, const PlannedRequest& request, TimePoint time) {
    // Think times can reorder a process's requests. A late one must not open the previous file again.
    if (process.handle && process.file_index >= request.file_index)
      return IssueRequest(process, request, time);
    if (process.handle) CloseFile(process);
    // As in FileSeries, a writer waits while too many older files are incomplete.
    if (!spec_.has_file_per_process &&
        request.file_index >= completed_file_count_ + spec_.GetRotationWindow()) {
      return rotation_waiters_.push_back([this, &process, request, time] {
        totals_.rotation_wait_us += (executor_.GetTime() - time) / 1us;
        OpenFile(process, request, executor_.GetTime());
      });
    }
    // A second handle would never be closed, and would keep the deleted file on the disks.
    process.open_waiters.push_back([this, &process, request, time] { OpenFile(process, request, time); });
    if (process.open_waiters.size() > 1) return;
    OpenRequest open{.context = {.job = spec_.name}, .path = GetPath(process, request.file_index)};
    open.is_writable = open.create = spec_.operation != OperationMix::kRead;
    open.policy = {spec_.layout.stripe_unit, spec_.layout.stripe_count};
    for (const uint32_t server : spec_.layout.servers) open.policy->servers.push_back(ServerId{server});
    process.client->Open(open, 0, {}, [&process, request](Result<std::shared_ptr<FileHandle>> handle) {
      process.handle = handle.value();
      process.file_index = request.file_index;
      for (Task& waiter : std::exchange(process.open_waiters, {})) waiter();
    });
  }

  // The last writer to leave a file deletes its predecessor.
  void CloseFile(Process& process) {
    std::exchange(process.handle, nullptr)->Close({}, [](const Result<void>&) {});
    const uint32_t file_index = process.file_index;
    const bool is_last = spec_.has_file_per_process || ++close_counts_[file_index] == spec_.process_count;
    if (!is_last) return;
    ++completed_file_count_;
    for (Task& waiter : std::exchange(rotation_waiters_, {})) executor_.Post(std::move(waiter));
    if (file_index == 0) return;
    process.client->CallMetadata(RemoveRequest{{}, GetPath(process, file_index - 1)}, {},
                                 [](const Result<RemoveReply>&) {});
  }

  void IssueRequest(Process& process, const PlannedRequest& request, TimePoint time) {
    auto done = [this, &process, request, time, handle = process.handle,
                 before = process.handle->GetStatistics()](const auto& result) {
      const FileStatistics after = handle->GetStatistics();
      totals_.fragment_count += after.request_count - before.request_count;
      totals_.client_wait_us += (after.client_wait - before.client_wait) / 1us;
      totals_.queue_time_us += (after.queue_time - before.queue_time) / 1us;
      totals_.disk_time_us += (after.disk_time - before.disk_time) / 1us;
      totals_.striped_operation_count += after.striped_operation_count - before.striped_operation_count;
      totals_.stretch_sum += after.stretch_sum - before.stretch_sum;
      rows_->push_back({request.offset, (time - start_time_) / 1us, (executor_.GetTime() - start_time_) / 1us,
                        static_cast<uint32_t>(request.length), process.rank, index_, request.is_write,
                        result ? TraceStatus::kOk : TraceStatus::kError});
      --pending_count_;
      barrier_.CompleteStep(request.step);
      PlanRequest(process);
    };
    const std::span data(zeros_.data(), request.length);
    if (request.is_write) {
      process.handle->Write(request.offset, data, {}, std::move(done));
    } else {
      process.handle->Read(request.offset, data, {}, std::move(done));
    }
  }

  Executor& executor_;
  const JobSpec spec_;
  const uint16_t index_;
  SplitMixRandom random_;
  std::vector<char> zeros_;
  StepBarrier barrier_;
  std::vector<Process> processes_;
  std::map<uint32_t, uint32_t> close_counts_;
  uint32_t completed_file_count_ = 0;
  std::vector<Task> rotation_waiters_;
  std::vector<TraceRow>* rows_ = nullptr;
  JobMeasurements totals_;
  TimePoint start_time_;
  TimePoint end_time_;
  TimePoint arrival_time_;
  uint64_t pending_count_ = 0;
};

std::vector<std::string> ListInputPaths(const JobSpec& spec, uint16_t job_index) {
  std::vector<std::string> paths(spec.has_file_per_process ? spec.process_count : 1);
  for (size_t rank = 0; rank < paths.size(); ++rank) paths[rank] = fmt::format("{}.{}.0", job_index, rank);
  return paths;
}

void InjectFault(ModelCluster& cluster, const FaultSpec& fault, ServerId server) {
  if (fault.action == FaultAction::kSlowDisk) return cluster.SetSlowFactor(server, fault.factor);
  const bool is_recovery = fault.action == FaultAction::kRestart || fault.action == FaultAction::kResume;
  is_recovery ? cluster.ReconnectServer(server) : cluster.DisconnectServer(server);
}

void ScheduleFaults(Executor& executor, ModelCluster& cluster, const Workload& workload) {
  for (const FaultSpec& fault : workload.faults) {
    for (uint32_t server = 0; server < workload.server_count; ++server) {
      if (fault.targets_leader || fault.server.value_or(server) != server) continue;
      executor.ScheduleAfter(fault.time,
                             [&cluster, fault, server] { InjectFault(cluster, fault, {server}); });
    }
  }
}

Result<void> RunModel(const std::string& path, const std::string& directory,
                      std::vector<std::string> overrides) {
  double round_trip_ms = 2000 * ConvertToSeconds(kModelHopTime);
  std::erase_if(overrides, [&](absl::string_view setting) {
    return absl::ConsumePrefix(&setting, "round_trip_ms=") && absl::SimpleAtod(setting, &round_trip_ms);
  });
  const bool has_late_timers = std::erase(overrides, "late_timers=true") != 0;
  const bool plants_bases = std::erase(overrides, "plant_bases=true") != 0;
  const Result<LinkSchedule> link_schedule = ExtractLinkSchedule(overrides);
  FAIRFS_RETURN_IF_ERROR(link_schedule);
  const Result<Workload> workload = LoadWorkload(path, overrides, nullptr);
  FAIRFS_RETURN_IF_ERROR(workload);
  ManualExecutor executor(workload->seed);
  ModelCluster cluster(
      executor, executor,
      {.hop_time = ConvertFromSeconds(round_trip_ms / 2000),
       .link_buffer_time = ConvertFromSeconds(link_schedule->buffer_ms / 1000),
       .has_late_timers = has_late_timers,
       .disk = BuildDiskOptions(workload->scheduler),
       .is_placement_load_aware = workload->scheduler.use_load_aware_placement,
       .migration = plants_bases || workload->flash.disks_per_server == 0 ? std::nullopt
                                                                          : std::optional(MigrationConfig()),
       .flash_per_server = workload->flash.disks_per_server,
       .flash_size = workload->flash.size,
       .flash_model = BuildDiskModel(workload->flash.model)});
  const ClusterConfig config = AddServers(*workload, cluster);
  executor.RunFor(10s);
  ClientCore& administrator = cluster.AddClient();
  const std::unique_ptr<Transport> admin_transport = cluster.network().CreateTransport(executor, "admin");
  BasePlanter planter(executor, *admin_transport, administrator);
  FileMigrator migrator(executor, *admin_transport, administrator, {});
  if (workload->erasure_code) {
    const SetPoolCodeRequest request{.pool = "capacity", .code = *workload->erasure_code};
    WaitForValue<EmptyReply>(executor,
                             [&](auto done) { administrator.CallMetadata(request, {}, std::move(done)); });
    executor.RunFor(2s);
  }
  std::deque<ModelJob> preparations;
  std::deque<ModelJob> jobs;
  std::vector<TraceRow> preparation_rows;
  for (const JobSpec& spec : workload->jobs) {
    const auto index = static_cast<uint16_t>(jobs.size());
    administrator.CallMetadata(SetJobRequest{.name = spec.name, .weight = spec.weight}, {},
                               [](const Result<JobSettings>& settings) { FAIRFS_CHECK(settings); });
    jobs.emplace_back(executor, cluster, spec, index, MixBits(workload->seed) + index);
    if (spec.CreatesFiles()) continue;
    if (plants_bases) {
      for (const std::string& input : ListInputPaths(spec, index))
        planter.PlantFile(spec.name, input, spec.file_size);
      continue;
    }
    ModelJob& preparation =
        preparations.emplace_back(executor, cluster, spec.BuildPreparation(), index, index);
    preparation.Start(24h, preparation_rows);
    executor.RunUntil([&] { return preparation.IsIdle(); }, 24h);
    preparation.CloseFiles();
    if (workload->flash.disks_per_server == 0) continue;
    executor.RunFor(1s);
    for (const std::string& input : ListInputPaths(spec, index)) {
      const auto attributes = WaitForValue<FileAttributes>(
          executor, [&](auto done) { administrator.Stat({.path = {.path = input}}, {}, std::move(done)); });
      WaitForValue<void>(executor,
                         [&](auto done) { migrator.MigrateFile(FileId{attributes.inode}, std::move(done)); });
    }
  }
  executor.RunFor(2s);

  RunResults results;
  const ResourceUsage first = SampleTotals(cluster, workload->disks_per_server);
  for (ModelJob& job : jobs) job.Start(workload->duration, results.rows);
  ScheduleFaults(executor, cluster, *workload);
  const std::vector<LinkChange> link_changes = ListLinkChanges(*link_schedule, *workload);
  for (const LinkChange& change : link_changes) {
    executor.ScheduleAfter(change.time,
                           [&cluster, change] { cluster.SetLinkRate(change.server, change.bytes_per_s); });
  }
  executor.RunFor(workload->duration);
  if (!link_changes.empty()) {
    fmt::print("The links allow writes of {:.0f} MiB/s\n",
               ComputeMeanLinkCapacity(link_changes, workload->duration) / 2 / kMiB);
  }
  const ResourceUsage last = SampleTotals(cluster, workload->disks_per_server);
  const double seconds = ConvertToSeconds(workload->duration);
  results.usage = {.disk_busy_fraction = (last.disk_busy_fraction - first.disk_busy_fraction) / seconds,
                   .seeks_per_disk_s = (last.seeks_per_disk_s - first.seeks_per_disk_s) / seconds,
                   .flushes_per_disk_s = (last.flushes_per_disk_s - first.flushes_per_disk_s) / seconds};
  executor.RunUntil([&] { return std::ranges::all_of(jobs, &ModelJob::IsIdle); });
  std::optional<Result<ClusterStatus>> status;
  administrator.CallMetadata(GetClusterStatusRequest(), {},
                             [&](Result<ClusterStatus> reply) { status = std::move(reply); });
  executor.RunUntil([&] { return status.has_value(); });
  results.segment_move_count = status.value().value().segment_move_count;
  for (const ModelJob& job : jobs) results.totals.push_back(job.totals());
  results.limits = ComputePhysicalLimits(*workload, config);
  PrintFlashWriteAmplification(cluster, workload->disks_per_server);
  std::filesystem::create_directories(directory);
  return PublishResults(*workload, results, directory);
}

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  if (argc < 3) {
    fmt::print(stderr, "usage: workload_model WORKLOAD.toml OUTPUT_DIRECTORY [KEY=VALUE ...]\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
  const fairfs::Result<void> result =
      fairfs::RunModel(argv[1], argv[2], std::vector<std::string>(argv + 3, argv + argc));
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
