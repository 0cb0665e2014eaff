#include "bench/fault_injection.h"

#include <csignal>
#include <iostream>
#include <thread>

#include "bench/disk_files.h"
#include "cluster/admin_client.h"
#include "common/thread_pool.h"
#include "disk/controlled_device.h"

namespace fairfs {
namespace {

Result<std::vector<DaemonId>> ListTargets(const LocalCluster& cluster, const FaultSpec& fault) {
  if (fault.server) return std::vector<DaemonId>{{DaemonKind::kStorage, *fault.server}};
  if (!fault.targets_leader) return cluster.ListDaemons();
  // These concern a former leader, and do nothing to a server that is running.
  if (fault.action == FaultAction::kRestart || fault.action == FaultAction::kResume)
    return cluster.ListDaemons(DaemonKind::kMetadata);
  const auto client = AdminClient::Connect(cluster.GetConfigPath());
  FAIRFS_RETURN_IF_ERROR(client);
  const Result<ClusterStatus> status = (*client)->CallLeader(GetClusterStatusRequest{});
  FAIRFS_RETURN_IF_ERROR(status);
  std::vector<DaemonId> leaders;
  for (uint32_t index = 0; index < status->metadata_servers.size(); ++index) {
    if (status->metadata_servers[index].is_leader) leaders.push_back({DaemonKind::kMetadata, index});
  }
  return leaders;
}

Result<void> InjectFault(const LocalCluster& cluster, const FaultSpec& fault) {
  const Result<std::vector<DaemonId>> targets = ListTargets(cluster, fault);
  FAIRFS_RETURN_IF_ERROR(targets);
  const std::vector<DaemonId>& daemons = *targets;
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
      for (const DiskConfig& disk : disks) FAIRFS_RETURN_IF_ERROR(DropWritesOfKilledProcess(disk.path));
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

std::string DescribeFault(const FaultSpec& fault) {
  if (fault.targets_leader) return fmt::format("{} of the metadata leader", GetActionName(fault.action));
  return fmt::format("{} of {}", GetActionName(fault.action),
                     fault.server ? fmt::format("server {}", *fault.server) : "all servers");
}

Result<void> InjectFaults(const LocalCluster& cluster, std::span<const FaultSpec> faults,
                          TimePoint start_time) {
  for (const FaultSpec& fault : faults) {
    std::this_thread::sleep_until(start_time + fault.time);
    const std::string description = DescribeFault(fault);
    std::cerr << fmt::format("{:.2f} s: {}\n", ConvertToSeconds(GetMonotonicTime() - start_time),
                             description);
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
      if (fault.targets_leader && daemon.kind != DaemonKind::kMetadata) continue;
      if (fault.action == FaultAction::kRestart) is_stopped = false;
      is_stopped |= fault.action == FaultAction::kKill || fault.action == FaultAction::kPowerLoss ||
                    fault.action == FaultAction::kWipe;
    }
    const Result<void> running = cluster.CheckRunning(daemon);
    if (!running && !is_stopped) return running.error().message;
  }
  return {};
}

}  // namespace fairfs
