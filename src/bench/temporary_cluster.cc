#include "bench/temporary_cluster.h"

#include <absl/random/random.h>
#include <linux/magic.h>
#include <sys/socket.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <iostream>

#include "bench/disk_files.h"
#include "cluster/pool_code.h"
#include "common/available_memory.h"
#include "common/parallel_tasks.h"
#include "common/parse.h"
#include "protocol/pools.h"

namespace fairfs {
namespace {

namespace fs = std::filesystem;

constexpr std::array kTerminationSignals = {SIGINT, SIGTERM, SIGHUP};
constexpr uint64_t kFixedMemory = 1536 * kMiB;  // etcd, the metadata servers and the trace.
constexpr uint64_t kMemoryPerServer = 64 * kMiB;
constexpr uint64_t kMemoryPerDisk = 128 * kMiB;  // Mostly the read cache and the memory reserve.
// Takes no time, and so adds only the ability to drop unflushed writes.
constexpr DiskModelConfig kInstantDiskModel{.bandwidth_mib_s = 1e6, .seek_ms = 0, .flush_ms = 0};

// The signal handler needs these.
int cleaner_socket = -1;
pid_t cleaner_pid = -1;

// Returns when the cleanup is complete. Async-signal-safe.
void RequestCleanup() {
  char byte = 0;
  if (send(cleaner_socket, &byte, 1, MSG_NOSIGNAL) == 1)
    TEMP_FAILURE_RETRY(recv(cleaner_socket, &byte, 1, 0));
}

void HandleTermination(int signal_number) {
  RequestCleanup();
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

struct TemporaryPaths {
  std::string cluster_directory;
  std::string disk_directory;
  std::string log_directory;
};

void RemoveCluster(const TemporaryPaths& paths) {
  std::ignore = LocalCluster::StopAll(paths.cluster_directory);
  std::error_code error;
  fs::copy(paths.cluster_directory + "/logs", paths.log_directory,
           fs::copy_options::recursive | fs::copy_options::overwrite_existing, error);
  fs::remove_all(paths.cluster_directory, error);
  // Freeing tens of gigabytes of memory takes seconds on one core.
  std::vector<fs::path> server_directories(fs::directory_iterator(paths.disk_directory, error), {});
  std::ignore =
      RunInParallel(server_directories.size(), std::thread::hardware_concurrency(), [&](size_t index) {
        std::error_code removal_error;
        fs::remove_all(server_directories[index], removal_error);
        return Result<void>();
      });
  fs::remove_all(paths.disk_directory, error);
}

Result<void> StartCleaner(const TemporaryPaths& paths) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0 || (cleaner_pid = fork()) < 0) {
    return MakeSystemError(errno, "cannot start the cleanup process");
  }
  if (cleaner_pid == 0) {
    setsid();
    for (const int signal_number : kTerminationSignals) std::signal(signal_number, SIG_IGN);
    close(sockets[0]);
    // The cleanup is repeated when the parent exits, since its other threads run until then.
    for (char byte = 0; recv(sockets[1], &byte, 1, 0) == 1; send(sockets[1], &byte, 1, MSG_NOSIGNAL)) {
      RemoveCluster(paths);
    }
    RemoveCluster(paths);
    _exit(0);
  }
  close(sockets[1]);
  cleaner_socket = sockets[0];
  for (const int signal_number : kTerminationSignals) std::signal(signal_number, HandleTermination);
  return {};
}

Result<uint64_t> GetAvailableDiskSpace(const std::string& directory, const Workload& workload) {
  struct statfs status {};
  if (statfs(directory.c_str(), &status) != 0) return MakeSystemError(errno, "cannot use " + directory);
  const uint64_t free_bytes = status.f_bavail * status.f_bsize;
  if (status.f_type != TMPFS_MAGIC) return free_bytes;
  uint64_t memory = GetAvailableMemory();
  memory -= std::min(
      memory, kFixedMemory + workload.server_count * (kMemoryPerServer + (workload.disks_per_server +
                                                                          workload.flash.disks_per_server) *
                                                                             kMemoryPerDisk));
  for (const JobSpec& job : workload.jobs) {
    // The data of a request in flight is in its process and in two servers.
    memory -= std::min(memory / 3, CountBufferBytes(job, job.process_count)) * 3;
  }
  return std::min(free_bytes, memory);
}

}  // namespace

Result<std::unique_ptr<TemporaryCluster>> TemporaryCluster::Start(const Workload& workload,
                                                                  const std::string& output_directory,
                                                                  std::string disk_directory) {
  if (disk_directory.empty()) disk_directory = workload.disk_model ? "/dev/shm" : output_directory;
  const Result<uint64_t> available_bytes = GetAvailableDiskSpace(disk_directory, workload);
  if (!available_bytes) return ForwardError(available_bytes);
  const Result<std::vector<uint64_t>> sizes = ChooseDiskSizes(workload, *available_bytes);
  if (!sizes) {
    return MakeError(ErrorCode::kNoSpace, "{} in {}; reduce file_size or servers, or pass --disk-dir",
                     sizes.error().message, disk_directory);
  }
  const auto id = absl::Uniform<uint64_t>(absl::BitGen());
  const TemporaryPaths paths{fmt::format("{}/cluster-{:016x}", output_directory, id),
                             fmt::format("{}/fairfs-bench-{:016x}", disk_directory, id),
                             output_directory + "/logs"};
  FAIRFS_RETURN_IF_ERROR(StartCleaner(paths));
  std::unique_ptr<TemporaryCluster> result(new TemporaryCluster);

  LocalClusterOptions options{.server_count = workload.server_count,
                              .disks_per_server = workload.disks_per_server,
                              .shard_count = workload.shard_count,
                              .disk_sizes = *sizes,
                              .is_sparse = false,
                              .disk_model = workload.disk_model,
                              .flash_per_server = workload.flash.disks_per_server,
                              .flash_size = workload.flash.size,
                              .flash_model = workload.flash.model,
                              .disk_directory = paths.disk_directory,
                              .scheduler = workload.scheduler};
  if (!options.disk_model &&
      std::ranges::count(workload.faults, FaultAction::kPowerLoss, &FaultSpec::action) != 0) {
    options.disk_model = kInstantDiskModel;
  }
  Result<LocalCluster> cluster = LocalCluster::Create(paths.cluster_directory, options);
  if (!cluster) return ForwardError(cluster);
  // Each client thread stands for a node, and needs the same CPU weight as a server
  // (journal/cpu-scheduling.md).
  cluster->SetDaemonSession(DaemonSession::kInherited);
  std::vector<DiskConfig> disks;
  uint64_t total_size = 0;
  for (const StorageServerConfig& server : cluster->config().storage_servers) {
    disks.insert(disks.end(), server.disks.begin(), server.disks.end());
    for (const DiskConfig& disk : server.disks) total_size += disk.size;
  }
  std::cerr << fmt::format("Starting {} servers with {} disks, {} in {}\n", workload.server_count,
                           disks.size(), FormatSize(total_size), disk_directory);
  FAIRFS_RETURN_IF_ERROR(cluster->Launch(cluster->ListDaemons(DaemonKind::kEtcd)));
  FAIRFS_RETURN_IF_ERROR(CreateBlankDisks(disks));
  FAIRFS_RETURN_IF_ERROR(cluster->Start(cluster->ListDaemons()));
  if (workload.erasure_code) {
    const auto client = AdminClient::Connect(cluster->GetConfigPath());
    FAIRFS_RETURN_IF_ERROR(client);
    const Result<ClusterStatus> status = (*client)->CallLeader(GetClusterStatusRequest{});
    FAIRFS_RETURN_IF_ERROR(status);
    const std::string pool(GetPoolName(status->map, GetCapacityPool(status->map)));
    FAIRFS_RETURN_IF_ERROR(SetPoolCode(**client, pool, *workload.erasure_code));
  }
  result->cluster_ = std::move(*cluster);
  return result;
}

TemporaryCluster::~TemporaryCluster() {
  RequestCleanup();
  for (const int signal_number : kTerminationSignals) std::signal(signal_number, SIG_DFL);
  close(std::exchange(cleaner_socket, -1));
  waitpid(cleaner_pid, nullptr, 0);
}

}  // namespace fairfs
