#include "cluster/local_cluster.h"

#include <absl/random/random.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "cluster/admin_client.h"
#include "cluster/consensus_state.h"
#include "cluster/ports.h"
#include "cluster/readiness.h"
#include "common/file_io.h"
#include "common/parse.h"
#include "common/pool_names.h"
#include "common/shard_assignment.h"
#include "disk/controlled_device.h"
#include "metadata/etcd_wal.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr std::array kKindsInStopOrder = {DaemonKind::kMetadata, DaemonKind::kStorage, DaemonKind::kEtcd};
constexpr Duration kStartTimeout = 120s;
constexpr Duration kMergeTimeout = 60s;
constexpr Duration kStatusTimeout = 1s;
constexpr Duration kDoubtTimeout = 5s;  // Daemons that start together resolve their doubts sooner.
// Replaces kDoubtTimeout if no etcd member or metadata server is down, because only a slow start or the loss
// of several of them can then cause a doubt.
constexpr Duration kCompleteClusterDoubtTimeout = 30s;
constexpr Duration kTerminationTimeout = 5s;
constexpr Duration kKillTimeout = 60s;
constexpr Duration kPollInterval = 25ms;
constexpr std::streamoff kLogTailSize = 1500;

std::string GetDaemonName(DaemonId daemon) {
  return fmt::format("{}-{}", GetKindName(daemon.kind), daemon.index);
}

size_t CountDaemons(const ClusterConfig& config, DaemonKind kind) {
  if (kind == DaemonKind::kEtcd) return config.etcd_members.size();
  return kind == DaemonKind::kMetadata ? config.metadata_servers.size() : config.storage_servers.size();
}

bool IsEtcdEmpty(const ClusterConfig& config) {
  return std::ranges::all_of(config.etcd_members, [](const EtcdMemberConfig& member) {
    return ListEtcdWalFiles(member.directory).empty();
  });
}

std::string NormalizeDirectory(const std::string& directory) {
  return (fs::absolute(directory.empty() ? "." : directory) / "").lexically_normal().parent_path();
}

Result<ClusterConfig> BuildConfig(const std::string& directory, const LocalClusterOptions& options) {
  LoopbackPortAllocator ports;
  ClusterConfig config{.name = fmt::format("local-{:08x}", absl::Uniform<uint32_t>(absl::BitGen())),
                       .scheduler = options.scheduler,
                       .security = options.security.ResolvePaths(directory)};
  const Result<uint16_t> first =
      ports.AllocatePorts(2 * options.etcd_member_count + options.metadata_server_count);
  if (!first) return ForwardError(first);
  auto next_address = [&, port = *first]() mutable { return FormatAddress(ports.host(), port++); };
  for (uint32_t index = 0; index < options.etcd_member_count; ++index) {
    config.etcd_members.push_back(
        {next_address(), next_address(), fmt::format("{}/etcd-{}", directory, index)});
  }
  for (uint32_t index = 0; index < options.metadata_server_count; ++index) {
    config.metadata_servers.push_back({next_address(), fmt::format("{}/metadata-{}", directory, index)});
  }
  const std::string disk_directory =
      options.disk_directory.empty() ? directory : NormalizeDirectory(options.disk_directory);
  for (uint32_t index = 0; index < options.server_count; ++index) {
    // The servers share a host, so each needs its own rack to be a failure domain.
    StorageServerConfig server{.host = ports.host(), .rack = fmt::format("rack-{}", index)};
    for (uint32_t slot = 0; slot < options.disks_per_server; ++slot) {
      server.disks.push_back({fmt::format("{}/storage-{}/disk-{}", disk_directory, index, slot),
                              options.disk_sizes[std::min<size_t>(index, options.disk_sizes.size() - 1)],
                              options.is_sparse, options.disk_model});
    }
    for (uint32_t drive = 0; drive < options.flash_per_server; ++drive) {
      server.disks.push_back({fmt::format("{}/storage-{}/flash-{}", disk_directory, index, drive),
                              options.flash_size, options.is_sparse, options.flash_model,
                              std::string(kFlashPoolName)});
    }
    server.shard_count = options.shard_count.value_or(ComputeDefaultShardCount(server.disks));
    const Result<uint16_t> port = ports.AllocatePorts(server.shard_count);
    if (!port) return ForwardError(port);
    server.port = *port;
    config.storage_servers.push_back(std::move(server));
  }
  return config;
}

Result<void> KillProcesses(const std::vector<Process>& processes) {
  for (const Process& process : processes) process.SendSignal(SIGKILL);
  for (const Process& process : processes) {
    if (process.WaitForExit(kKillTimeout)) continue;
    return MakeError(ErrorCode::kDeadlineExceeded, "process {} has not exited {} s after SIGKILL",
                     process.pid(), kKillTimeout / 1s);
  }
  return {};
}

Result<void> CheckCaughtUp(const ConsensusState& consensus, std::span<const DaemonId> daemons) {
  for (const auto [kind, index] : daemons) {
    const auto& failures = kind == DaemonKind::kEtcd ? consensus.etcd_failures : consensus.metadata_failures;
    if (kind == DaemonKind::kStorage || (index < failures.size() && failures[index].empty())) continue;
    return MakeError(ErrorCode::kUnavailable, "{}", absl::StrJoin(consensus.ListProblems(), "; "));
  }
  return {};
}

// A timeout is only a warning, because the other groups serve and the daemons must stay up for a diagnosis.
void WaitForMerges(AdminClient& client, std::span<const ServerId> servers) {
  for (const TimePoint deadline = Clock::now() + kMergeTimeout;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kStatusTimeout);
    const Result<void> merged = status ? CheckGroupsMerged(status->map, servers) : ForwardError(status);
    if (merged) return;
    if (Clock::now() < deadline) continue;
    return spdlog::warn("{} s after the disks came up: {}", kMergeTimeout / 1s, merged.error().message);
  }
}

std::string ReadLogTail(const std::string& path) {
  std::ifstream log(path, std::ios::ate);
  log.seekg(std::max<std::streamoff>(log.tellg() - kLogTailSize, 0));
  std::ostringstream tail;
  tail << log.rdbuf();
  return absl::StrJoin(absl::StrSplit(tail.str(), '\n', absl::SkipEmpty()), " | ");  // An error is one line.
}

}  // namespace

std::string_view GetKindName(DaemonKind kind) {
  constexpr std::array<std::string_view, 3> kNames = {"metadata", "storage", "etcd"};
  return kNames.at(static_cast<size_t>(kind));
}

Result<void> CheckDaemonId(const ClusterConfig& config, DaemonId daemon) {
  const size_t count = CountDaemons(config, daemon.kind);
  if (daemon.index < count) return {};
  return MakeError(ErrorCode::kInvalidArgument, "index {} is out of range: the cluster has {} {} servers",
                   daemon.index, count, GetKindName(daemon.kind));
}

Result<LocalCluster> LocalCluster::Create(const std::string& directory, const LocalClusterOptions& options) {
  const std::string root = NormalizeDirectory(directory);
  const Result<ClusterConfig> config = BuildConfig(root, options);
  if (!config) return ForwardError(config);
  const LocalCluster cluster(root, *config);
  std::vector<std::string> new_paths = {cluster.GetConfigPath()};
  for (const EtcdMemberConfig& member : config->etcd_members) new_paths.push_back(member.directory);
  for (const MetadataServerConfig& server : config->metadata_servers) new_paths.push_back(server.directory);
  for (const StorageServerConfig& server : config->storage_servers) {
    new_paths.push_back(fs::path(server.disks[0].path).parent_path());
  }
  for (const std::string& path : new_paths) {
    if (access(path.c_str(), F_OK) != 0) continue;
    return MakeError(ErrorCode::kAlreadyExists, "cannot create a cluster in {}: {} already exists", root,
                     path);
  }
  const std::string text = FormatClusterConfig(*config, root);
  FAIRFS_RETURN_IF_ERROR(ParseClusterConfig(text, cluster.GetConfigPath()));
  for (const std::string& path : std::span(new_paths).subspan(1))
    FAIRFS_RETURN_IF_ERROR(CreateDirectories(path));
  if (config->security.is_enabled() && access(config->security.key_file.c_str(), F_OK) != 0) {
    FAIRFS_RETURN_IF_ERROR(ClusterKey::Generate().Save(config->security.key_file));
  }
  FAIRFS_RETURN_IF_ERROR(ReplaceFile(cluster.GetConfigPath(), text));
  return Open(root);
}

Result<LocalCluster> LocalCluster::Open(const std::string& directory) {
  const std::string root = NormalizeDirectory(directory);
  Result<ClusterConfig> config = LoadClusterConfig(root + "/cluster.toml");
  if (!config) return ForwardError(config);
  return LocalCluster(root, std::move(*config));
}

Result<void> LocalCluster::StopAll(const std::string& directory) {
  // Metadata servers stop first, so that they do not record the other exits as failures.
  for (const DaemonKind kind : kKindsInStopOrder) {
    std::vector<Process> processes;
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory + "/run", error)) {
      if (!entry.path().filename().string().starts_with(GetKindName(kind))) continue;
      if (std::optional<Process> process = Process::Find(entry.path()))
        processes.push_back(std::move(*process));
    }
    // On SIGTERM, etcd would spend seconds on handing leadership to members that are stopping too.
    if (kind != DaemonKind::kEtcd) {
      for (const Process& process : processes) {
        process.SendSignal(SIGTERM);
        process.SendSignal(SIGCONT);
      }
      const auto deadline = Clock::now() + kTerminationTimeout;
      for (const Process& process : processes) process.WaitForExit(deadline - Clock::now());
    }
    FAIRFS_RETURN_IF_ERROR(KillProcesses(processes));
  }
  return {};
}

Result<FileDescriptor> LocalCluster::LockDirectory(const std::string& directory) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) return MakeSystemError(errno, "cannot open " + directory);
  return lock;
}

std::string LocalCluster::GetConfigPath() const { return directory_ + "/cluster.toml"; }

std::string LocalCluster::GetLogPath(DaemonId daemon) const {
  return fmt::format("{}/logs/{}.log", directory_, GetDaemonName(daemon));
}

std::string LocalCluster::GetPidPath(DaemonId daemon) const {
  return fmt::format("{}/run/{}.pid", directory_, GetDaemonName(daemon));
}

std::string LocalCluster::GetAddress(DaemonId daemon) const {
  if (daemon.kind == DaemonKind::kEtcd) return config_.etcd_members[daemon.index].client_address;
  if (daemon.kind == DaemonKind::kMetadata) return config_.metadata_servers[daemon.index].address;
  return config_.storage_servers[daemon.index].GetShardAddress(0);
}

std::vector<DaemonId> LocalCluster::ListDaemons(DaemonKind kind) const {
  std::vector<DaemonId> daemons(CountDaemons(config_, kind));
  for (uint32_t index = 0; index < daemons.size(); ++index) daemons[index] = {kind, index};
  return daemons;
}

std::vector<DaemonId> LocalCluster::ListDaemons() const {
  std::vector<DaemonId> daemons;
  for (const DaemonKind kind : kKindsInStopOrder)
    std::ranges::copy(ListDaemons(kind), std::back_inserter(daemons));
  return daemons;
}

std::optional<Process> LocalCluster::FindProcess(DaemonId daemon) const {
  return Process::Find(GetPidPath(daemon));
}

size_t LocalCluster::CountRunning(DaemonKind kind) const {
  return std::ranges::count_if(ListDaemons(kind),
                               [&](DaemonId daemon) { return FindProcess(daemon).has_value(); });
}

Result<std::vector<DaemonId>> LocalCluster::Launch(std::span<const DaemonId> daemons) const {
  FAIRFS_RETURN_IF_ERROR(CreateDirectories(directory_ + "/logs"));
  FAIRFS_RETURN_IF_ERROR(CreateDirectories(directory_ + "/run"));
  std::error_code error;
  const std::string program = fs::canonical(program_, error);
  const bool is_bootstrap = IsEtcdEmpty(config_);
  std::vector<DaemonId> launched;
  for (auto daemon = daemons.rbegin(); daemon != daemons.rend(); ++daemon) {  // etcd is slowest, so first.
    if (FindProcess(*daemon)) continue;
    std::vector<std::string> arguments = {
        program,         "daemon",  std::string(GetKindName(daemon->kind)), "--config",
        GetConfigPath(), "--index", std::to_string(daemon->index)};
    if (daemon->kind == DaemonKind::kEtcd && is_bootstrap) arguments.emplace_back("--bootstrap");
    const Result<Process> process =
        Process::StartDaemon(arguments, GetLogPath(*daemon), GetPidPath(*daemon), session_);
    if (!process) {
      std::ignore = Kill(launched);
      return ForwardError(process);
    }
    launched.push_back(*daemon);
  }
  return launched;
}

Result<void> LocalCluster::Start(std::span<const DaemonId> daemons) const {
  const bool is_bootstrap = IsEtcdEmpty(config_);
  const Result<std::vector<DaemonId>> launched = Launch(daemons);
  if (!launched) return ForwardError(launched);
  Result<void> ready = WaitUntilReady(daemons, is_bootstrap);
  // Daemons that are in doubt stay up, because `fairfs metadata accept-loss` needs them.
  if (!ready && ready.error().code != ErrorCode::kWouldBlock) std::ignore = Kill(*launched);
  return ready;
}

Result<void> LocalCluster::WaitUntilReady(std::span<const DaemonId> daemons, bool is_bootstrap) const {
  const TimePoint start_time = Clock::now();
  std::vector<ServerId> servers;
  for (const DaemonId daemon : daemons) {
    if (daemon.kind == DaemonKind::kStorage) servers.push_back(ServerId{daemon.index});
  }
  const Result<TransportOptions> transport_options = LoadClientTransportOptions(config_.security);
  if (!transport_options) return ForwardError(transport_options);
  AdminClient client(config_, *transport_options);
  std::vector<DaemonId> silent_daemons(daemons.begin(), daemons.end());
  // An etcd member of an existing cluster opens its port only once the other daemons let it start.
  if (!is_bootstrap)
    std::erase_if(silent_daemons, [](DaemonId daemon) { return daemon.kind == DaemonKind::kEtcd; });
  std::optional<TimePoint> doubt_start_time;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    for (const DaemonId daemon : daemons) FAIRFS_RETURN_IF_ERROR(CheckRunning(daemon));
    std::erase_if(silent_daemons, [&](DaemonId daemon) { return IsListening(GetAddress(daemon)); });
    Result<void> ready;
    if (!silent_daemons.empty()) {
      ready = MakeError(ErrorCode::kUnavailable, "{} accepts no connections; see {}",
                        GetDaemonName(silent_daemons[0]), GetLogPath(silent_daemons[0]));
    } else if (CountRunning(DaemonKind::kMetadata) != 0 &&
               2 * CountRunning(DaemonKind::kEtcd) > config_.etcd_members.size()) {
      const TimePoint observation_time = Clock::now();  // The replies may be up to 2 s old on arrival.
      const ConsensusState consensus = ObserveConsensus(client);
      if (!consensus.is_in_doubt) {
        doubt_start_time.reset();
      } else if (!doubt_start_time) {
        doubt_start_time = observation_time;
      } else if (observation_time - *doubt_start_time >
                 (AreConsensusDaemonsRunning() ? kCompleteClusterDoubtTimeout : kDoubtTimeout)) {
        return ReportDoubt(consensus.ListProblems());
      }
      ready = CheckCaughtUp(consensus, daemons);
      if (ready) {
        const Duration max_heartbeat_age = Clock::now() - start_time;
        const Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kStatusTimeout);
        ready = status ? CheckDisksUp(config_, *status, servers, max_heartbeat_age) : ForwardError(status);
        if (ready && !CheckGroupsMerged(status->map, servers)) WaitForMerges(client, servers);
      }
    }
    if (ready) return {};
    if (Clock::now() - start_time < kStartTimeout) continue;
    return MakeError(ErrorCode::kDeadlineExceeded, "the cluster in {} is not ready after {} s: {}",
                     directory_, kStartTimeout / 1s, ready.error().message);
  }
}

bool LocalCluster::AreConsensusDaemonsRunning() const {
  return CountRunning(DaemonKind::kEtcd) + CountRunning(DaemonKind::kMetadata) ==
         config_.etcd_members.size() + config_.metadata_servers.size();
}

Result<void> LocalCluster::ReportDoubt(const std::vector<std::string>& problems) const {
  const std::string message = "the metadata has no leader: " + absl::StrJoin(problems, "; ");
  if (AreConsensusDaemonsRunning()) {
    return MakeError(ErrorCode::kWouldBlock, "{}", message);
  }
  spdlog::warn("{}", message);  // A daemon that is started later may resolve it.
  return {};
}

Result<void> LocalCluster::CheckRunning(DaemonId daemon) const {
  if (FindProcess(daemon)) return {};
  return MakeError(ErrorCode::kUnavailable, "{} has exited. The end of {}: {}", GetDaemonName(daemon),
                   GetLogPath(daemon), ReadLogTail(GetLogPath(daemon)));
}

void LocalCluster::SendSignal(std::span<const DaemonId> daemons, int signal_number) const {
  for (const DaemonId daemon : daemons) {
    if (const std::optional<Process> process = FindProcess(daemon)) process->SendSignal(signal_number);
  }
}

Result<void> LocalCluster::Kill(std::span<const DaemonId> daemons) const {
  std::vector<Process> processes;
  for (const DaemonId daemon : daemons) {
    if (std::optional<Process> process = FindProcess(daemon)) processes.push_back(std::move(*process));
  }
  return KillProcesses(processes);
}

void LocalCluster::RemoveData() const {
  std::error_code error;
  for (const EtcdMemberConfig& member : config_.etcd_members) fs::remove_all(member.directory, error);
  for (const MetadataServerConfig& server : config_.metadata_servers) fs::remove_all(server.directory, error);
  for (const StorageServerConfig& server : config_.storage_servers) {
    for (const DiskConfig& disk : server.disks) {
      fs::remove(disk.path, error);
      fs::remove(disk.path + std::string(kControlFileSuffix), error);
    }
    fs::remove(fs::path(server.disks[0].path).parent_path(), error);
  }
  // A key elsewhere may be another cluster's too.
  const std::string key_file = directory_ + "/" + kDefaultKeyFileName;
  for (const std::string& path : {key_file, key_file + std::string(kPublicKeySuffix), GetConfigPath()}) {
    fs::remove(path, error);
  }
}

}  // namespace fairfs
