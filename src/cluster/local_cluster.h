// A cluster whose daemons are processes on this machine.
//
// Its directory holds cluster.toml, the data of each daemon, logs/NAME.log and run/NAME.pid.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/process.h"
#include "common/cluster_config.h"

namespace fairfs {

enum class DaemonKind : uint8_t { kMetadata, kStorage, kEtcd };

struct DaemonId {
  DaemonKind kind = DaemonKind::kStorage;
  uint32_t index = 0;
};

std::string_view GetKindName(DaemonKind kind);
// Returns kInvalidArgument if `config` has no such daemon.
Result<void> CheckDaemonId(const ClusterConfig& config, DaemonId daemon);

struct LocalClusterOptions {
  uint32_t server_count = 4;
  uint32_t disks_per_server = 1;
  std::optional<uint32_t> shard_count;
  uint32_t metadata_server_count = 3;
  uint32_t etcd_member_count = 3;
  std::vector<uint64_t> disk_sizes = {32 * kGiB};  // For each server; the last one repeats.
  bool is_sparse = true;
  std::optional<DiskModelConfig> disk_model;
  uint32_t flash_per_server = 0;  // In the slots after the other disks.
  uint64_t flash_size = 4 * kGiB;
  std::optional<DiskModelConfig> flash_model;
  std::string disk_directory;  // Default: the cluster's directory.
  SchedulerConfig scheduler;
  SecurityConfig security{.key_file = kDefaultKeyFileName};  // A missing key is generated.
};

class LocalCluster {
 public:
  // Writes a new cluster file with free loopback addresses. Starts nothing.
  static Result<LocalCluster> Create(const std::string& directory, const LocalClusterOptions& options);
  // Returns kNotFound if `directory` has no cluster file.
  static Result<LocalCluster> Open(const std::string& directory);
  // Stops every daemon that has a pid file in `directory`. Works without a valid cluster file.
  static Result<void> StopAll(const std::string& directory);
  // Serializes commands on one cluster, until the returned descriptor closes.
  static Result<FileDescriptor> LockDirectory(const std::string& directory);

  // Sets the fairfs program that runs the daemons. The default is the calling program.
  void SetProgram(std::string path) { program_ = std::move(path); }
  void SetDaemonSession(DaemonSession session) { session_ = session; }

  const ClusterConfig& config() const { return config_; }
  std::string GetConfigPath() const;
  std::vector<DaemonId> ListDaemons() const;
  std::vector<DaemonId> ListDaemons(DaemonKind kind) const;
  std::optional<Process> FindProcess(DaemonId daemon) const;

  // Starts those of `daemons` that are not running, and returns once they serve. On failure, it stops the
  // daemons that it started.
  Result<void> Start(std::span<const DaemonId> daemons) const;
  // As Start, but returns at once, with the daemons that it started.
  Result<std::vector<DaemonId>> Launch(std::span<const DaemonId> daemons) const;
  void SendSignal(std::span<const DaemonId> daemons, int signal_number) const;
  // Sends SIGKILL and waits for the exits.
  Result<void> Kill(std::span<const DaemonId> daemons) const;
  // Returns an error with the end of the daemon's log if it is not running.
  Result<void> ReportDoubt(const std::vector<std::string>& problems) const;
  Result<void> CheckRunning(DaemonId daemon) const;
  // Removes the cluster file and all data of a stopped cluster, and keeps the logs.
  void RemoveData() const;

 private:
  LocalCluster(std::string directory, ClusterConfig config)
      : directory_(std::move(directory)), config_(std::move(config)) {}

  std::string GetLogPath(DaemonId daemon) const;
  std::string GetPidPath(DaemonId daemon) const;
  std::string GetAddress(DaemonId daemon) const;
  size_t CountRunning(DaemonKind kind) const;
  bool AreConsensusDaemonsRunning() const;
  Result<void> WaitUntilReady(std::span<const DaemonId> daemons, bool is_bootstrap) const;

  std::string directory_;
  ClusterConfig config_;
  std::string program_ = "/proc/self/exe";
  DaemonSession session_ = DaemonSession::kNew;
};

}  // namespace fairfs
