#include "bench/cluster_control.h"

#include <csignal>

#include "bench/disk_files.h"
#include "disk/controlled_device.h"

namespace fairfs {
namespace {

Result<void> InjectFault(const LocalCluster& cluster, const FaultSpec& fault) {
  const std::vector<DaemonId> daemons =
      fault.server ? std::vector<DaemonId>{{DaemonKind::kStorage, *fault.server}} : cluster.ListDaemons();
  std::vector<DiskConfig> disks;
  for (const DaemonId daemon : daemons) {
    if (daemon.kind != DaemonKind::kStorage) continue;
    std::ranges::copy(cluster.config().storage_servers[daemon.index].disks, std::back_inserter(disks));
  }
  switch (fault.action) {
    case FaultAction::kKill:
      return cluster.Kill(daemons);
    case FaultAction::kPowerLoss:
      FAIRFS_RETURN_IF_ERROR(cluster.Kill(daemons));
      for (const DiskConfig& disk : disks) FAIRFS_RETURN_IF_ERROR(DropUnflushedWrites(disk.path));
      break;
    case FaultAction::kWipe:
      FAIRFS_RETURN_IF_ERROR(cluster.Kill(daemons));
      return CreateBlankDisks(disks);
    case FaultAction::kPause:
      cluster.SendSignal(daemons, SIGSTOP);
      break;
    case FaultAction::kResume:
      cluster.SendSignal(daemons, SIGCONT);
      break;
    case FaultAction::kRestart:
      FAIRFS_RETURN_IF_ERROR(cluster.Launch(daemons));
      break;
    case FaultAction::kSlowDisk:
      for (const DiskConfig& disk : disks) FAIRFS_RETURN_IF_ERROR(SetDiskSlowFactor(disk.path, fault.factor));
      break;
  }
  return {};
}

}  // namespace

Result<void> InjectFaults(const LocalCluster& cluster, std::span<const FaultSpec> faults,
                          TimePoint start_time) {
  for (const FaultSpec& fault : faults) {
    std::this_thread::sleep_until(start_time + fault.time);
    const std::string description =
        fmt::format("{} of {}", GetActionName(fault.action),
                    fault.server ? fmt::format("server {}", *fault.server) : "all servers");
    fmt::print(stderr, "{:.2f} s: {}\n", ConvertToSeconds(GetMonotonicTime() - start_time), description);
    const Result<void> injected = InjectFault(cluster, fault);
    if (!injected) return MakeError(injected.error().code, "{}: {}", description, injected.error().message);
  }
  return {};
}

std::string FindUnexpectedExit(const LocalCluster& cluster, std::span<const FaultSpec> faults) {
  for (const DaemonId daemon : cluster.ListDaemons()) {
    bool is_stopped = false;
    for (const FaultSpec& fault : faults) {
      if (fault.server && (daemon.kind != DaemonKind::kStorage || daemon.index != *fault.server)) continue;
      if (fault.action == FaultAction::kRestart) is_stopped = false;
      is_stopped |= fault.action == FaultAction::kKill || fault.action == FaultAction::kPowerLoss ||
                    fault.action == FaultAction::kWipe;
    }
    const Result<void> running = cluster.CheckRunning(daemon);
    if (!running && !is_stopped) return running.error().message;
  }
  return {};
}

ResourceUsage SampleResourceTotals(const LocalCluster& cluster) {
  ResourceUsage totals{.benchmark_cores = ConvertToSeconds(GetProcessCpuTime(getpid()))};
  for (const DaemonId daemon : cluster.ListDaemons()) {
    const std::optional<Process> process = cluster.FindProcess(daemon);
    double& cores = daemon.kind == DaemonKind::kStorage ? totals.storage_cores : totals.metadata_cores;
    if (process) cores += ConvertToSeconds(GetProcessCpuTime(process->pid()));
  }
  ModelCounters sum;
  double disk_count = 0;
  for (const StorageServerConfig& server : cluster.config().storage_servers) {
    for (const DiskConfig& disk : server.disks) {
      const ModelCounters counters = ReadModelCounters(disk.path).value_or(ModelCounters());
      sum.busy_time += counters.busy_time;
      sum.seek_count += counters.seek_count;
      sum.flush_count += counters.flush_count;
      ++disk_count;
    }
  }
  totals.disk_busy_fraction = ConvertToSeconds(sum.busy_time) / disk_count;
  totals.seeks_per_disk_s = static_cast<double>(sum.seek_count) / disk_count;
  totals.flushes_per_disk_s = static_cast<double>(sum.flush_count) / disk_count;
  return totals;
}

ResourceUsage ComputeResourceUsage(const ResourceUsage& first, const ResourceUsage& second,
                                   Duration interval) {
  ResourceUsage usage;
  for (const auto member : {&ResourceUsage::benchmark_cores, &ResourceUsage::storage_cores,
                            &ResourceUsage::metadata_cores, &ResourceUsage::disk_busy_fraction,
                            &ResourceUsage::seeks_per_disk_s, &ResourceUsage::flushes_per_disk_s}) {
    usage.*member = (second.*member - first.*member) / ConvertToSeconds(interval);
  }
  return usage;
}

}  // namespace fairfs
