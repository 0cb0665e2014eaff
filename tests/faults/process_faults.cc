#include "faults/process_faults.h"

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <thread>

#include "common/shard_assignment.h"
#include "disk/controlled_device.h"
#include "simulation/group_checks.h"

namespace fairfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kSettleTimeout = 2min;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kStableTime = 2 * kHeartbeatInterval;
constexpr std::string_view kImageSuffix = ".old";

}  // namespace

Result<void> ProcessFaultInjector::InjectFault(const ProcessFault& fault) {
  const Result<ClusterStatus> status = WaitUntilSettled();
  FAIRFS_RETURN_IF_ERROR(status);
  const std::vector<DaemonId> targets = ChooseTargets(fault, *status);
  // Half of the faults outlast the failure timeout.
  const Duration duration =
      random_.DrawChance(0.5) ? random_.DrawDuration(10ms, 1500ms) : random_.DrawDuration(2s, 4s);
  if (fault.action == ProcessAction::kPause) {
    cluster_.SendSignal(targets, SIGSTOP);
    std::this_thread::sleep_for(duration);
    cluster_.SendSignal(targets, SIGCONT);
  } else {
    if (fault.action == ProcessAction::kOldImage) FAIRFS_RETURN_IF_ERROR(SaveImage(targets.front()));
    FAIRFS_RETURN_IF_ERROR(cluster_.Kill(targets));
    for (const DaemonId daemon : targets) FAIRFS_RETURN_IF_ERROR(ChangeData(fault.action, daemon));
    if (fault.target) std::this_thread::sleep_for(duration);
    FAIRFS_RETURN_IF_ERROR(cluster_.Start(targets));
  }
  FAIRFS_RETURN_IF_ERROR(WaitUntilSettled());
  return {};
}

Result<ClusterStatus> ProcessFaultInjector::WaitUntilSettled() {
  const TimePoint start_time = Clock::now();
  TimePoint stable_since = start_time;
  uint64_t stable_version = 0;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    for (const DaemonId daemon : cluster_.ListDaemons())
      FAIRFS_RETURN_IF_ERROR(cluster_.CheckRunning(daemon));
    Result<ClusterStatus> status = client_->CallLeader(GetClusterStatusRequest{});
    const Result<void> settled = status ? CheckSettled(*status) : ForwardError(status);
    const TimePoint now = Clock::now();
    if (!settled || std::exchange(stable_version, status->map.version) != status->map.version)
      stable_since = now;
    if (now - stable_since >= kStableTime) return status;
    if (now - start_time < kSettleTimeout) continue;
    return MakeError(ErrorCode::kDeadlineExceeded, "the cluster has not settled: {}",
                     settled ? "the map keeps changing" : settled.error().message);
  }
}

Result<void> ProcessFaultInjector::CheckSettled(const ClusterStatus& status) const {
  if (!std::ranges::all_of(status.metadata_servers, &MetadataServerStatus::is_up)) {
    return MakeError(ErrorCode::kUnavailable, "a metadata server is down");
  }
  std::set<DiskId> working_disks;
  for (const auto& disk : status.disks) {
    if (status.map.FindDisk(disk.disk)->is_up && disk.heartbeat_age.value_or(1h) <= kStableTime)
      working_disks.insert(disk.disk);
  }
  size_t disk_count = 0;
  for (const StorageServerConfig& server : cluster_.config().storage_servers)
    disk_count += ListSlots(server.disks).size();
  if (working_disks.size() != disk_count) {
    return MakeError(ErrorCode::kUnavailable, "{} of {} disks are working", working_disks.size(), disk_count);
  }
  return CheckGroupsAreSettled(status.map, working_disks);
}

std::vector<DaemonId> ProcessFaultInjector::ChooseTargets(const ProcessFault& fault,
                                                          const ClusterStatus& status) {
  if (!fault.target) return cluster_.ListDaemons();
  const std::vector<DaemonId> daemons = cluster_.ListDaemons(*fault.target);
  if (fault.target != DaemonKind::kMetadata) return {daemons[random_.DrawBelow(daemons.size())]};
  const auto leader = std::ranges::find_if(status.metadata_servers, &MetadataServerStatus::is_leader);
  return {daemons.at(leader - status.metadata_servers.begin())};
}

std::string ProcessFaultInjector::GetDataDirectory(DaemonId daemon) const {
  const ClusterConfig& config = cluster_.config();
  if (daemon.kind == DaemonKind::kEtcd) return config.etcd_members[daemon.index].directory;
  if (daemon.kind == DaemonKind::kMetadata) return config.metadata_servers[daemon.index].directory;
  return std::filesystem::path(config.storage_servers[daemon.index].disks.front().path).parent_path();
}

// Copies the data of a paused daemon, as a snapshot of its machine would, and lets the copy become outdated.
Result<void> ProcessFaultInjector::SaveImage(DaemonId daemon) {
  const std::string directory = GetDataDirectory(daemon);
  cluster_.SendSignal({&daemon, 1}, SIGSTOP);
  std::this_thread::sleep_for(kPollInterval);  // For the signal to arrive and for submitted writes to finish.
  const Result<std::string> copied =
      RunProgram({"cp", "--archive", directory, directory + std::string(kImageSuffix)});
  cluster_.SendSignal({&daemon, 1}, SIGCONT);
  FAIRFS_RETURN_IF_ERROR(copied);
  std::this_thread::sleep_for(random_.DrawDuration(100ms, 2s));
  FAIRFS_RETURN_IF_ERROR(WaitUntilSettled());
  return {};
}

Result<void> ProcessFaultInjector::ChangeData(ProcessAction action, DaemonId daemon) const {
  if (action == ProcessAction::kPowerLoss && daemon.kind == DaemonKind::kStorage) {
    for (const DiskConfig& disk : cluster_.config().storage_servers[daemon.index].disks) {
      FAIRFS_RETURN_IF_ERROR(DropWritesOfKilledProcess(disk.path));
    }
  }
  if (action != ProcessAction::kWipe && action != ProcessAction::kOldImage) return {};
  const std::string directory = GetDataDirectory(daemon);
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  if (!error && action == ProcessAction::kWipe) std::filesystem::create_directory(directory, error);
  if (!error && action == ProcessAction::kOldImage)
    std::filesystem::rename(directory + std::string(kImageSuffix), directory, error);
  if (error) return MakeSystemError(error.value(), "cannot replace " + directory);
  return {};
}

}  // namespace fairfs
