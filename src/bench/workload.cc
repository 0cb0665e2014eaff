#include "bench/workload.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>
#include <set>

#include "common/toml_table.h"
#include "protocol/metadata_context.h"
#include "protocol/object.h"

namespace fairfs {
namespace {

constexpr size_t kMaxJobCount = 4096;
constexpr size_t kMaxFaultCount = 100'000;
constexpr uint32_t kMaxProcessCount = 1'000'000;
constexpr uint32_t kMaxQueueDepth = 4096;
constexpr uint64_t kMaxRequestSize = kGiB;
constexpr double kMaxSeconds = 7 * 86'400;
constexpr uint32_t kDefaultPreparationDepth = 64;

constexpr std::array<std::string_view, 3> kOperationNames = {"write", "read", "mixed"};
constexpr std::array<std::string_view, 4> kPatternNames = {"interleaved", "segmented", "random", "zipf"};
constexpr std::array<std::string_view, 2> kFileSharingNames = {"shared", "per_process"};
constexpr std::array<std::string_view, 7> kActionNames = {"kill",   "power_loss", "wipe",     "pause",
                                                          "resume", "restart",    "slow_disk"};

void ReadSeconds(const TomlTable& table, std::string_view key, Duration& value, double minimum) {
  double seconds = -1;
  table.ReadNumber(key, seconds, minimum, kMaxSeconds);
  if (seconds >= 0) value = ConvertFromSeconds(seconds);
}

void ReadCluster(const TomlTable& table, Workload& workload) {
  table.ReadInteger("servers", workload.server_count, 2, kMaxServerCount);
  table.ReadInteger("disks_per_server", workload.disks_per_server, 1, kMaxDisksPerServer);
  if (table.Contains("flash")) {
    const TomlTable flash = table.GetTable("flash");
    flash.Require({"size"});
    workload.flash = {.disks_per_server = 1, .model = ReadDiskModelConfig(flash, kReferenceFlashModel)};
    flash.ReadInteger("disks_per_server", workload.flash.disks_per_server, 1,
                      kMaxDisksPerServer - workload.disks_per_server);
    flash.ReadSize("size", workload.flash.size, kMinDiskSize, 1024 * kTiB);
  }
  if (table.Contains("shard_count")) {
    table.ReadInteger("shard_count", workload.shard_count.emplace(1), 1,
                      workload.disks_per_server + workload.flash.disks_per_server);
  }
  table.ReadSize("disk_size", workload.disk_size, kMinDiskSize, 1024 * kTiB);
  if (table.Contains("disk")) workload.disk_model = ReadDiskModelConfig(table.GetTable("disk"));
  ReadSchedulerConfig(table, workload.scheduler);
  if (table.Contains("erasure_code")) {
    std::string text;
    table.ReadString("erasure_code", text);
    const Result<ErasureCode> code = ParseErasureCode(text);
    if (!code) return table.Reject("erasure_code", code.error().message);
    if (code->GetWidth() > workload.server_count)
      return table.Reject("erasure_code", fmt::format("needs {} servers", code->GetWidth()));
    workload.erasure_code = *code;
  }
}

ActivitySchedule ReadSchedule(const TomlTable& table, Duration duration) {
  ActivitySchedule schedule;
  ReadSeconds(table, "start_s", schedule.start, 0);
  ReadSeconds(table, "stop_s", schedule.stop, 0);
  schedule.stop = std::min(schedule.stop, duration);
  if (schedule.start >= schedule.stop) {
    table.Reject(table.Contains("start_s") ? "start_s" : "stop_s",
                 "start_s must be before stop_s and duration_s");
  }
  ReadSeconds(table, "on_s", schedule.on, 0.001);
  ReadSeconds(table, "off_s", schedule.off, 0);
  if (table.Contains("on_s") || table.Contains("off_s")) table.Require({"on_s", "off_s"});
  return schedule;
}

Layout ReadLayout(const TomlTable& table, uint32_t server_count) {
  Layout layout;
  uint64_t stripe_unit = 0;
  table.ReadSize("stripe_unit", stripe_unit, kMinStripeUnit, kMaxStripeUnit);
  if (std::popcount(stripe_unit) > 1) table.Reject("stripe_unit", "expected a power of two");
  layout.stripe_unit = stripe_unit;
  table.ReadInteger("stripe_count", layout.stripe_count, 1, UINT16_MAX);
  table.ReadIntegerList("servers", layout.servers, server_count - 1);
  const size_t distinct_count = std::set(layout.servers.begin(), layout.servers.end()).size();
  if (table.Contains("servers") && (distinct_count < 2 || distinct_count != layout.servers.size())) {
    table.Reject("servers", "expected at least two server indexes, none of them repeated");
  }
  return layout;
}

PrepareSpec ReadPreparation(const TomlTable& job_table, const JobSpec& job) {
  PrepareSpec prepare;
  if (!job_table.Contains("prepare")) {
    prepare.queue_depth = std::max(kDefaultPreparationDepth / job.CountFiles(), 1U);
    return prepare;
  }
  if (job.CreatesFiles()) job_table.Reject("prepare", "a sequential writer has no input file");
  const TomlTable table = job_table.GetTable("prepare");
  table.ReadEnum("pattern", prepare.pattern, std::span(kPatternNames).first(3));
  table.ReadInteger("processes", prepare.process_count, 1, job.has_file_per_process ? 1 : kMaxProcessCount);
  table.ReadInteger("queue_depth", prepare.queue_depth, 1, kMaxQueueDepth);
  table.ReadSize("request_size", prepare.request_size, 1, kMaxRequestSize);
  table.ReadNumber("think_ms", prepare.think_ms, 0, kMaxSeconds * 1000);
  if (DivideRoundingUp(job.file_size, prepare.request_size) < prepare.process_count) {
    table.Reject("processes", "file_size has fewer requests than there are processes");
  }
  return prepare;
}

JobSpec ReadJob(const TomlTable& table, const Workload& workload) {
  JobSpec job{.request_size = 1, .file_size = 1};
  table.Require({"name", "operation", "pattern", "request_size", "file_size"});
  table.ReadString("name", job.name);
  if (job.name.size() > kMaxJobNameLength) {
    table.Reject("name", fmt::format("expected at most {} bytes", kMaxJobNameLength));
  }
  table.ReadNumber("weight", job.weight, 0.001, 1e6);
  table.ReadInteger("processes", job.process_count, 1, kMaxProcessCount);
  table.ReadInteger("processes_per_client", job.processes_per_client, 1, 64);
  table.ReadInteger("queue_depth", job.queue_depth, 1, kMaxQueueDepth);
  table.ReadEnum("operation", job.operation, kOperationNames);
  table.ReadEnum("pattern", job.pattern, kPatternNames);
  table.ReadSize("request_size", job.request_size, 1, kMaxRequestSize);
  table.ReadSize("file_size", job.file_size, 1, 1024 * kTiB);
  table.ReadEnum("files", job.has_file_per_process, kFileSharingNames);
  job.layout = ReadLayout(table, workload.server_count);
  table.ReadNumber("rate_per_s", job.rate_per_s, 0.001, 1e8);
  table.ReadNumber("think_ms", job.think_ms, 0, kMaxSeconds * 1000);
  table.ReadInteger("barrier_every", job.barrier_every, 1, INT32_MAX);
  job.schedule = ReadSchedule(table, workload.duration);
  table.ReadNumber("read_fraction", job.read_fraction, 0, 1);
  table.ReadNumber("zipf_exponent", job.zipf_exponent, 0, 10);
  job.prepare = ReadPreparation(table, job);

  if (job.rate_per_s > 0 && job.think_ms > 0) table.Reject("think_ms", "cannot be combined with rate_per_s");
  if (job.request_size > job.file_size) table.Reject("request_size", "is larger than file_size");
  if (job.IsSequential() && !job.has_file_per_process &&
      DivideRoundingUp(job.file_size, job.request_size) < job.process_count) {
    table.Reject("file_size",
                 fmt::format("has fewer requests than the job's {} processes", job.process_count));
  }
  return job;
}

void ReadJobs(const TomlTable& root, Workload& workload) {
  std::set<std::string> names;
  for (const TomlTable& table : root.GetTableList("job", kMaxJobCount)) {
    const JobSpec job = ReadJob(table, workload);
    uint32_t count = 1;
    table.ReadInteger("count", count, 1, kMaxJobCount);
    if (workload.jobs.size() + count > kMaxJobCount) {
      return table.Reject("count", fmt::format("the workload has more than {} jobs", kMaxJobCount));
    }
    for (uint32_t copy = 0; copy < count; ++copy) {
      std::string& name = workload.jobs.emplace_back(job).name;
      if (table.Contains("count")) name += fmt::format("-{}", copy);
      if (!names.insert(name).second)
        table.Reject("name", fmt::format("another job is also called {}", name));
    }
  }
  if (workload.jobs.empty()) root.Reject("job", "expected at least one [[job]] table");
}

FaultSpec ReadFault(const TomlTable& table, const Workload& workload) {
  FaultSpec fault;
  table.Require({"at_s", "action", "server"});
  ReadSeconds(table, "at_s", fault.time, 0);
  if (fault.time > workload.duration) table.Reject("at_s", "is after duration_s");
  table.ReadEnum("action", fault.action, kActionNames);
  if (table.HoldsString("server")) {
    std::string server;
    table.ReadString("server", server);
    absl::AsciiStrToLower(&server);
    fault.targets_leader = server == "leader";
    if (server != "all" && !fault.targets_leader)
      table.Reject("server", R"(expected an index, "all" or "leader")");
    if (fault.targets_leader &&
        (fault.action == FaultAction::kPowerLoss || fault.action == FaultAction::kWipe ||
         fault.action == FaultAction::kSlowDisk)) {
      table.Reject("action", "the leader takes only kill, restart, pause and resume");
    }
  } else {
    table.ReadInteger("server", fault.server.emplace(0), 0, int64_t{workload.server_count} - 1);
  }
  table.ReadNumber("factor", fault.factor, 1, 1000);
  if (fault.action == FaultAction::kSlowDisk) {
    table.Require({"factor"});
    if (!workload.disk_model) table.Reject("action", "needs modelled disks");
  } else if (table.Contains("factor")) {
    table.Reject("factor", "applies only to slow_disk");
  }
  return fault;
}

}  // namespace

Duration ActivitySchedule::GetNextActiveTime(Duration time) const {
  time = std::max(time, start);
  if (time < stop && on != 0s) {
    const Duration phase = (time - start) % (on + off);
    if (phase >= on) time += on + off - phase;
  }
  return time < stop ? time : Duration::max();
}

Duration ActivitySchedule::GetActiveDuration() const {
  const Duration span = stop - start;
  return on == 0s ? span : span / (on + off) * on + std::min(span % (on + off), on);
}

double JobSpec::GetWriteFraction() const {
  if (operation == OperationMix::kMixed) return 1 - read_fraction;
  return operation == OperationMix::kWrite ? 1 : 0;
}

uint32_t JobSpec::GetRotationWindow() const {
  // Small files complete faster than one can be verified and deleted, so more of them may be outstanding.
  return std::clamp<uint64_t>(256 * kMiB / file_size / CountFiles(), 2, 16);
}

JobSpec JobSpec::BuildPreparation() const {
  return {.name = "bench.prepare",
          .process_count = has_file_per_process ? process_count : prepare.process_count,
          .queue_depth = prepare.queue_depth,
          .pattern = prepare.pattern,
          .request_size = std::min(prepare.request_size, file_size),
          .file_size = file_size,
          .has_file_per_process = has_file_per_process,
          .layout = layout,
          .think_ms = prepare.think_ms,
          .is_preparation = true};
}

Result<Workload> LoadWorkload(const std::string& path, std::span<const std::string> overrides,
                              const ClusterConfig* cluster) {
  const Result<TomlTable> root = TomlTable::Load(path, overrides);
  if (!root) return ForwardError(root);
  Workload workload;
  root->Require({"duration_s"});
  root->Ignore("expect");
  root->ReadString("name", workload.name);
  ReadSeconds(*root, "duration_s", workload.duration, 0.01);
  root->ReadInteger("seed", workload.seed, 0, INT64_MAX);
  ReadSeconds(*root, "request_timeout_s", workload.request_timeout, 0.001);
  const TomlTable cluster_table = root->GetTable("cluster");
  ReadCluster(cluster_table, workload);
  if (cluster == nullptr) {
    cluster_table.Require({"servers"});
  } else {
    const std::vector<StorageServerConfig>& servers = cluster->storage_servers;
    if (servers.empty())
      return MakeError(ErrorCode::kInvalidArgument, "the cluster file has no [[storage]] table");
    workload.server_count = servers.size();
    workload.disk_model = servers[0].disks[0].model;
  }
  ReadJobs(*root, workload);
  for (const TomlTable& table : root->GetTableList("fault", kMaxFaultCount)) {
    workload.faults.push_back(ReadFault(table, workload));
  }
  std::ranges::stable_sort(workload.faults, {}, &FaultSpec::time);
  FAIRFS_RETURN_IF_ERROR(root->Finish());
  return workload;
}

std::string_view GetActionName(FaultAction action) { return kActionNames.at(static_cast<size_t>(action)); }

}  // namespace fairfs
