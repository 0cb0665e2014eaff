// fairfs cluster up|down|kill|restart
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "cluster/local_cluster.h"
#include "common/file_io.h"
#include "common/parse.h"
#include "common/pool_names.h"
#include "common/toml_table.h"

namespace fairfs {
namespace {

struct UpArguments {
  std::string directory;
  std::optional<uint32_t> server_count;
  std::optional<uint32_t> disks_per_server;
  std::optional<uint32_t> shard_count;
  std::optional<uint32_t> metadata_server_count;
  std::optional<uint32_t> etcd_member_count;
  std::optional<std::string> disk_size;
  std::optional<uint32_t> flash_per_server;
  std::optional<std::string> flash_size;
  std::string disk_directory;
  std::vector<std::string> settings;
  bool has_disk_model = false;
};

struct SelectionArguments {
  std::string directory;
  std::vector<std::string> storage_servers;
  std::vector<std::string> metadata_servers;
  std::vector<std::string> etcd_members;
  bool skips_wait = false;
};

Result<void> ApplyCount(std::string_view option, std::optional<uint32_t> value, uint32_t minimum,
                        uint32_t maximum, uint32_t& count) {
  count = value.value_or(count);
  if (count >= minimum && count <= maximum) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} {}: expected {} to {}", option, count, minimum, maximum);
}

Result<void> ApplyDiskSize(std::string_view option, const std::optional<std::string>& text, uint64_t& size) {
  if (!text) return {};
  const Result<uint64_t> parsed = ParseSize(*text);
  if (!parsed) return MakeError(ErrorCode::kInvalidArgument, "{}: {}", option, parsed.error().message);
  if (*parsed < kMinDiskSize) {
    return MakeError(ErrorCode::kInvalidArgument, "{} {}: expected at least {}", option, *text,
                     FormatSize(kMinDiskSize));
  }
  size = *parsed;
  return {};
}

Result<LocalClusterOptions> BuildOptions(const UpArguments& arguments) {
  LocalClusterOptions options{.disk_directory = arguments.disk_directory};
  FAIRFS_RETURN_IF_ERROR(
      ApplyCount("--servers", arguments.server_count, 2, kMaxServerCount, options.server_count));
  FAIRFS_RETURN_IF_ERROR(ApplyCount("--disks-per-server", arguments.disks_per_server, 1, kMaxDisksPerServer,
                                    options.disks_per_server));
  FAIRFS_RETURN_IF_ERROR(ApplyCount("--flash-per-server", arguments.flash_per_server, 0,
                                    kMaxDisksPerServer - options.disks_per_server, options.flash_per_server));
  if (arguments.shard_count) {
    FAIRFS_RETURN_IF_ERROR(ApplyCount("--shards", arguments.shard_count, 1,
                                      options.disks_per_server + options.flash_per_server,
                                      options.shard_count.emplace()));
  }
  FAIRFS_RETURN_IF_ERROR(ApplyCount("--metadata-servers", arguments.metadata_server_count, 1,
                                    kMaxReplicatedServerCount, options.metadata_server_count));
  FAIRFS_RETURN_IF_ERROR(ApplyCount("--etcd-members", arguments.etcd_member_count, 1,
                                    kMaxReplicatedServerCount, options.etcd_member_count));
  FAIRFS_RETURN_IF_ERROR(ApplyDiskSize("--disk-size", arguments.disk_size, options.disk_sizes[0]));
  FAIRFS_RETURN_IF_ERROR(ApplyDiskSize("--flash-size", arguments.flash_size, options.flash_size));
  if (arguments.flash_size && options.flash_per_server == 0)
    return MakeError(ErrorCode::kInvalidArgument, "--flash-size needs --flash-per-server");
  const Result<TomlTable> settings = TomlTable::Parse("", "--set", arguments.settings);
  if (!settings) return ForwardError(settings);
  ReadSchedulerConfig(*settings, options.scheduler);
  options.security = ReadSecurityConfig(settings->GetTable("security"));
  if (settings->Contains("disk") || arguments.has_disk_model) {
    options.disk_model = ReadDiskModelConfig(settings->GetTable("disk"));
  }
  if (options.flash_per_server != 0 && (settings->Contains("flash") || options.disk_model)) {
    options.flash_model = ReadDiskModelConfig(settings->GetTable("flash"), kReferenceFlashModel);
  }
  FAIRFS_RETURN_IF_ERROR(settings->Finish());
  return options;
}

// Repeating the command that created a cluster is allowed; asking for a different cluster is not.
Result<void> CheckSameCluster(const UpArguments& arguments, const LocalClusterOptions& options,
                              const LocalCluster& cluster) {
  const ClusterConfig& config = cluster.config();
  const StorageServerConfig server =
      config.storage_servers.empty() ? StorageServerConfig{.disks = {{}}} : config.storage_servers[0];
  const size_t flash_count = std::ranges::count(server.disks, kFlashPoolName, &DiskConfig::pool);
  const std::pair<std::string_view, bool> differences[] = {
      {"--servers", arguments.server_count && options.server_count != config.storage_servers.size()},
      {"--disks-per-server",
       arguments.disks_per_server && options.disks_per_server != server.disks.size() - flash_count},
      {"--flash-per-server", arguments.flash_per_server && options.flash_per_server != flash_count},
      {"--flash-size", arguments.flash_size && options.flash_size != server.disks.back().size},
      {"--shards", arguments.shard_count && options.shard_count != server.shard_count},
      {"--metadata-servers",
       arguments.metadata_server_count && options.metadata_server_count != config.metadata_servers.size()},
      {"--etcd-members",
       arguments.etcd_member_count && options.etcd_member_count != config.etcd_members.size()},
      {"--disk-size", arguments.disk_size && options.disk_sizes[0] != server.disks[0].size},
      {"the disk model", options.disk_model && options.disk_model != server.disks[0].model},
      {"--set", !arguments.settings.empty() && options.scheduler != config.scheduler}};
  for (const auto& [option, is_different] : differences) {
    if (!is_different) continue;
    return MakeError(
        ErrorCode::kInvalidArgument,
        "{} differs from the existing cluster of {} servers; omit it, edit {} or use another --dir", option,
        config.storage_servers.size(), cluster.GetConfigPath());
  }
  return {};
}

Result<void> StartCluster(const UpArguments& arguments) {
  const Result<LocalClusterOptions> options = BuildOptions(arguments);
  if (!options) return ForwardError(options);
  FAIRFS_RETURN_IF_ERROR(CreateDirectories(arguments.directory));
  const Result<FileDescriptor> lock = LocalCluster::LockDirectory(arguments.directory);
  if (!lock) return ForwardError(lock);
  Result<LocalCluster> cluster = LocalCluster::Open(arguments.directory);
  const bool is_new = !cluster && cluster.error().code == ErrorCode::kNotFound;
  if (is_new) cluster = LocalCluster::Create(arguments.directory, *options);
  if (!cluster) return ForwardError(cluster);
  FAIRFS_RETURN_IF_ERROR(CheckSameCluster(arguments, *options, *cluster));
  if (Result<void> started = cluster->Start(cluster->ListDaemons()); !started) {
    if (is_new) cluster->RemoveData();
    return started;
  }
  fmt::print("{} storage servers are ready. FAIRFS_CONFIG={}\n", cluster->config().storage_servers.size(),
             cluster->GetConfigPath());
  return {};
}

Result<void> StopCluster(const std::string& directory) {
  const Result<FileDescriptor> lock = LocalCluster::LockDirectory(directory);
  if (!lock) return ForwardError(lock);
  if (access((directory + "/run").c_str(), F_OK) != 0) {
    return MakeError(ErrorCode::kNotFound, "no cluster has been started in {}", directory);
  }
  return LocalCluster::StopAll(directory);
}

Result<std::vector<DaemonId>> SelectDaemons(const LocalCluster& cluster,
                                            const SelectionArguments& arguments) {
  std::vector<DaemonId> daemons;
  for (const auto& [kind, values] : {std::pair(DaemonKind::kMetadata, arguments.metadata_servers),
                                     std::pair(DaemonKind::kStorage, arguments.storage_servers),
                                     std::pair(DaemonKind::kEtcd, arguments.etcd_members)}) {
    for (const std::string& value : values) {
      DaemonId daemon{kind};
      if (absl::AsciiStrToLower(value) == "all") {
        if (kind == DaemonKind::kStorage) return cluster.ListDaemons();
        std::ranges::copy(cluster.ListDaemons(kind), std::back_inserter(daemons));
      } else if (absl::SimpleAtoi(value, &daemon.index)) {
        FAIRFS_RETURN_IF_ERROR(CheckDaemonId(cluster.config(), daemon));
        daemons.push_back(daemon);
      } else {
        return MakeError(ErrorCode::kInvalidArgument, "{} server '{}': expected an index or 'all'",
                         GetKindName(kind), value);
      }
    }
  }
  if (daemons.empty()) return MakeError(ErrorCode::kInvalidArgument, "pass --server, --metadata or --etcd");
  return daemons;
}

Result<void> KillDaemons(const SelectionArguments& arguments, bool is_restart) {
  const Result<FileDescriptor> lock = LocalCluster::LockDirectory(arguments.directory);
  if (!lock) return ForwardError(lock);
  const Result<LocalCluster> cluster = LocalCluster::Open(arguments.directory);
  if (!cluster) return ForwardError(cluster);
  const Result<std::vector<DaemonId>> daemons = SelectDaemons(*cluster, arguments);
  if (!daemons) return ForwardError(daemons);
  FAIRFS_RETURN_IF_ERROR(cluster->Kill(*daemons));
  if (!is_restart) return {};
  if (!arguments.skips_wait) return cluster->Start(*daemons);
  FAIRFS_RETURN_IF_ERROR(cluster->Launch(*daemons));
  return {};
}

void RegisterKillCommand(Command command, bool is_restart) {
  auto arguments = std::make_shared<SelectionArguments>();
  command.AddRequiredOption("--dir", arguments->directory, "The cluster's directory")
      .AddOption("--server", arguments->storage_servers,
                 "A storage server's index; 'all' includes metadata and etcd")
      .AddOption("--metadata", arguments->metadata_servers, "A metadata server's index, or 'all'")
      .AddOption("--etcd", arguments->etcd_members, "An etcd member's index, or 'all'")
      .SetAction(
          [arguments, is_restart](const GlobalOptions&) { return KillDaemons(*arguments, is_restart); });
  if (is_restart) command.AddOption("--no-wait", arguments->skips_wait, "Return before the daemons serve");
}

void RegisterCommands(Command root) {
  const Command cluster = root.AddSubcommand("cluster", "Run a cluster on this machine");
  auto up = std::make_shared<UpArguments>();
  cluster.AddSubcommand("up", "Create the cluster if necessary, start it and wait until it is ready")
      .AddRequiredOption("--dir", up->directory, "The directory for cluster.toml, data and logs")
      .AddOption("--servers", up->server_count, "The number of storage servers (default 4)")
      .AddOption("--disks-per-server", up->disks_per_server, "The number of disks of each (default 1)")
      .AddOption("--shards", up->shard_count,
                 "The number of threads of each (default 1 for 6 disks or 1 flash drive)")
      .AddOption("--disk-size", up->disk_size, "The size of each sparse disk file (default 32GiB)")
      .AddOption("--flash-per-server", up->flash_per_server,
                 "The number of further disks of each in the pool 'flash' (default 0)")
      .AddOption("--flash-size", up->flash_size, "The size of each of those (default 4GiB)")
      .AddOption("--disk-dir", up->disk_directory, "The directory for disk files (default --dir)")
      .AddOption("--disk-model", up->has_disk_model,
                 "Slow each disk down to the reference hard disk or flash drive")
      .AddOption("--metadata-servers", up->metadata_server_count,
                 "The number of metadata servers (default 3)")
      .AddOption("--etcd-members", up->etcd_member_count, "The number of etcd members (default 3)")
      .AddOption("--set", up->settings,
                 "A scheduler, disk model or security setting: policy=arrival, disk.seek_ms=8")
      .SetAction([up](const GlobalOptions&) { return StartCluster(*up); });

  auto directory = std::make_shared<std::string>();
  cluster.AddSubcommand("down", "Stop every daemon and keep the data")
      .AddRequiredOption("--dir", *directory, "The cluster's directory")
      .SetAction([directory](const GlobalOptions&) { return StopCluster(*directory); });

  RegisterKillCommand(cluster.AddSubcommand("kill", "Send SIGKILL to daemons"), /*is_restart=*/false);
  RegisterKillCommand(
      cluster.AddSubcommand("restart", "Kill daemons if they are running, and start them again"),
      /*is_restart=*/true);
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
