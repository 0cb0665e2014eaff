// fairfs metadata backup | restore | attach
#include <memory>
#include <thread>

#include "cli/commands.h"
#include "cluster/admin_client.h"
#include "cluster/consensus_state.h"
#include "common/escape_text.h"
#include "common/parse.h"
#include "metadata/backup.h"

namespace fairfs {
namespace {

constexpr Duration kAttachTimeout = 30s;
constexpr Duration kPollInterval = 200ms;

struct Arguments {
  std::string path;
  uint32_t index = 0;
  bool is_forced = false;
};

// The restored map does not know the disks that were added after the backup, but the cluster file does.
Result<void> CheckDisksReport(const ClusterConfig& config, const ClusterStatus& status) {
  for (uint32_t server = 0; server < config.storage_servers.size(); ++server) {
    const std::vector<DiskConfig>& disks = config.storage_servers[server].disks;
    for (uint32_t slot = 0; slot < disks.size(); ++slot) {
      const auto is_accounted_for = [&](const DiskInfo& disk) {
        return disk.server.value == server && disk.slot == slot && disk.is_up &&
               status.disks.at(disk.id.value).heartbeat_age;
      };
      const auto is_retired = [&](const DiskInfo& disk) {
        return disk.server.value != server || disk.mode == DiskMode::kRemoved;
      };
      const bool is_known = std::ranges::count(status.map.disks, ServerId{server}, &DiskInfo::server) != 0;
      if (std::ranges::any_of(status.map.disks, is_accounted_for) ||
          (is_known && std::ranges::all_of(status.map.disks, is_retired))) {
        continue;
      }
      return MakeError(
          ErrorCode::kUnavailable,
          "{} on storage server {} is offline; start it, or pass --force if it is permanently lost",
          disks[slot].path, server);
    }
  }
  return {};
}

Result<void> TryAttach(AdminClient& client, bool is_forced) {
  const Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{});
  FAIRFS_RETURN_IF_ERROR(status);
  if (!is_forced) FAIRFS_RETURN_IF_ERROR(CheckDisksReport(client.config(), *status));
  FAIRFS_RETURN_IF_ERROR(client.CallLeader(AttachGroupsRequest{}));
  return {};
}

Result<void> Attach(const GlobalOptions& options, bool is_forced) {
  const auto client = AdminClient::Connect(options.config_path);
  if (!client) return ForwardError(client);
  const auto deadline = std::chrono::steady_clock::now() + kAttachTimeout;
  // Even with --force, disks that are still starting get until the deadline.
  while (true) {
    const bool is_last = std::chrono::steady_clock::now() >= deadline;
    Result<void> attached = TryAttach(**client, is_forced && is_last);
    if (attached || is_last || ClassifyError(attached.error().code) == ErrorClass::kPermanent)
      return attached;
    std::this_thread::sleep_for(kPollInterval);
  }
}

void RegisterCommands(Command root) {
  const Command metadata = root.AddSubcommand("metadata", "Back up and restore the metadata");
  const auto arguments = std::make_shared<Arguments>();

  metadata.AddSubcommand("backup", "Write a consistent copy of a running cluster's metadata to a file")
      .AddRequiredOption("FILE", arguments->path,
                         "The backup file; an earlier backup is replaced once the new one is complete")
      .SetAction([arguments](const GlobalOptions& options) -> Result<void> {
        const Result<ClusterConfig> config = LoadClusterConfig(options.config_path);
        if (!config) return ForwardError(config);
        const Result<uint64_t> size = BackUpMetadata(*config, arguments->path);
        if (!size) return ForwardError(size);
        fmt::print("Wrote {} to {}\n", FormatSize(*size), EscapeText(arguments->path));
        return {};
      });

  metadata.AddSubcommand("restore", "Load a backup into a stopped metadata server and an empty etcd")
      .AddRequiredOption("FILE", arguments->path, "The backup file")
      .AddOption("--index", arguments->index, "This host's metadata server, as an index in the cluster file")
      .SetAction([arguments](const GlobalOptions& options) -> Result<void> {
        const Result<ClusterConfig> config = LoadClusterConfig(options.config_path);
        if (!config) return ForwardError(config);
        FAIRFS_RETURN_IF_ERROR(RestoreMetadata(*config, arguments->index, arguments->path));
        fmt::print("Restored metadata server {}. Start all servers, then run `fairfs metadata attach`.\n",
                   arguments->index);
        return {};
      });

  metadata.AddSubcommand("attach", "Finish a restore: find the disks that hold each replica group")
      .AddOption("--force", arguments->is_forced, "Give up any data that only offline disks hold")
      .SetAction([arguments](const GlobalOptions& options) { return Attach(options, arguments->is_forced); });

  metadata.AddSubcommand("accept-loss", "Give up the metadata changes that only absent servers hold")
      .SetAction([](const GlobalOptions& options) -> Result<void> {
        const auto client = AdminClient::Connect(options.config_path);
        if (!client) return ForwardError(client);
        FAIRFS_RETURN_IF_ERROR(RestartMetadataLog(**client));
        fmt::print(
            "The metadata has a leader. Waiting for the disks, as `fairfs metadata attach --force` does.\n");
        return Attach(options, /*is_forced=*/true);
      });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
