// fairfs metadata backup | restore | attach
#include <absl/strings/numbers.h>

#include <algorithm>
#include <memory>
#include <set>
#include <thread>

#include "admin/stripe_health.h"
#include "cli/commands.h"
#include "cluster/absent_members.h"
#include "cluster/admin_client.h"
#include "cluster/consensus_state.h"
#include "common/escape_text.h"
#include "common/parse.h"
#include "common/shard_assignment.h"
#include "metadata/backup.h"
#include "replication/attachment.h"

namespace fairfs {
namespace {

constexpr Duration kAttachTimeout = 30s;
constexpr Duration kPollInterval = 200ms;

struct Arguments {
  std::string path;
  uint32_t index = 0;
  bool is_forced = false;
  bool keeps_offline_disks = false;
  std::vector<std::string> drained_servers;
  std::vector<std::string> adopted_disks;
};

// The restored map knows neither the disks that were added after the backup nor which servers are drained
// now, so every disk of the cluster file must report.
Result<std::vector<DiskId>> ListConfiguredDisks(const ClusterConfig& config, const ClusterStatus& status,
                                                const std::vector<std::string>& drained_servers) {
  std::vector<DiskId> ids;
  for (uint32_t server = 0; server < config.storage_servers.size(); ++server) {
    if (std::ranges::count(drained_servers, std::to_string(server)) != 0) continue;
    const std::vector<DiskConfig>& disks = config.storage_servers[server].disks;
    for (uint32_t disk_index = 0; disk_index < disks.size(); ++disk_index) {
      for (uint32_t index = 0, partition_count = 1; index < partition_count; ++index) {
        const auto disk = std::ranges::find_if(status.map.disks, [&](const DiskInfo& info) {
          return info.server.value == server && info.slot == MakeSlot(disk_index, index) && info.is_up &&
                 status.disks.at(info.id.value).heartbeat_age;
        });
        if (disk == status.map.disks.end()) {
          return MakeError(ErrorCode::kUnavailable,
                           "{0} on storage server {1} is offline or refused (see `fairfs status`); start it, "
                           "or pass --drained-server {1} if the "
                           "server has been drained, or --force if the disk is permanently lost",
                           disks[disk_index].path, server);
        }
        partition_count = status.disks.at(disk->id.value).partition_count;
        ids.push_back(disk->id);
      }
    }
  }
  if (ids.empty())
    return MakeError(ErrorCode::kInvalidArgument, "--drained-server names every storage server");
  return ids;
}

// Adds the disks that are up to `reported_disks`. Fails if one of the others has gone offline since.
Result<void> UpdateReportedDisks(const ClusterStatus& status, std::set<DiskId>& reported_disks) {
  Result<void> result;
  for (const DiskInfo& disk : status.map.disks) {
    if (disk.mode == DiskMode::kRemoved) continue;
    if (disk.is_up && status.disks.at(disk.id.value).heartbeat_age) {
      reported_disks.insert(disk.id);
    } else if (reported_disks.contains(disk.id)) {
      result =
          MakeError(ErrorCode::kUnavailable,
                    "disk {} on storage server {} has gone offline during this command; start it or confirm "
                    "that it is lost, and then run `fairfs metadata attach --force`",
                    disk.id, disk.server);
    }
  }
  return result;
}

Result<void> TryAttach(AdminClient& client, bool is_forced, const Arguments& arguments,
                       std::set<DiskId>& reported_disks) {
  for (const std::string& text : arguments.adopted_disks) {
    AdoptDiskRequest adoption;
    if (!absl::SimpleHexAtoi(text, &adoption.uuid))
      return MakeError(ErrorCode::kInvalidArgument, "--adopt-disk \"{}\" is not a hexadecimal uuid", text);
    FAIRFS_RETURN_IF_ERROR(client.CallLeader(adoption));
  }
  const Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{});
  FAIRFS_RETURN_IF_ERROR(status);
  const Result<void> are_online = UpdateReportedDisks(*status, reported_disks);
  if (is_forced) FAIRFS_RETURN_IF_ERROR(are_online);
  AttachGroupsRequest request{.keeps_offline_disks = arguments.keeps_offline_disks};
  for (uint32_t server = 0; server < client.config().storage_servers.size(); ++server) {
    if (std::ranges::count(arguments.drained_servers, std::to_string(server)) != 0)
      request.drained_servers.push_back(ServerId{server});
  }
  if (!is_forced) {
    Result<std::vector<DiskId>> disks =
        ListConfiguredDisks(client.config(), *status, arguments.drained_servers);
    FAIRFS_RETURN_IF_ERROR(disks);
    request.required_disks = std::move(*disks);
  }
  FAIRFS_RETURN_IF_ERROR(client.CallLeader(request));
  return {};
}

// The listing takes time in proportion to the chunks, so only a wait for offline disks has a timeout.
Result<void> WaitForCodeTables(AdminClient& client, const Arguments& arguments) {
  auto deadline = std::chrono::steady_clock::now() + kAttachTimeout;
  while (true) {
    const Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kAttachTimeout);
    FAIRFS_RETURN_IF_ERROR(status);
    if (!status->are_code_tables_detached) return {};
    const auto now = std::chrono::steady_clock::now();
    if (ListDisksHidingBases(status->map).empty()) {
      deadline = now + kAttachTimeout;
    } else if (arguments.keeps_offline_disks) {
      fmt::print("Warning: {}\n", DescribeChunkListing(status->map));
      return {};
    } else if (now >= deadline) {
      return MakeError(ErrorCode::kUnavailable, "{}", DescribeChunkListing(status->map));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<void> Attach(const GlobalOptions& options, bool is_forced, const Arguments& arguments) {
  const auto client = AdminClient::Connect(options.config_path);
  if (!client) return ForwardError(client);
  const auto deadline = std::chrono::steady_clock::now() + kAttachTimeout;
  // Even with --force, disks that are still starting get until the deadline. One that has been up
  // meanwhile is never given up, and gets twice as long.
  std::set<DiskId> reported_disks;
  while (true) {
    const auto now = std::chrono::steady_clock::now();
    const bool is_last = now >= (is_forced ? deadline + kAttachTimeout : deadline);
    Result<void> attached = TryAttach(**client, is_forced && now >= deadline, arguments, reported_disks);
    if (attached) return WaitForCodeTables(**client, arguments);
    if (is_last || ClassifyError(attached.error().code) == ErrorClass::kPermanent) return attached;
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
        const Result<std::vector<uint32_t>> absent_members = RemoveAbsentEtcdMembers(*config);
        if (!absent_members) return ForwardError(absent_members);
        for (const uint32_t index : *absent_members)
          fmt::print("etcd member {} does not answer and has been removed. It rejoins at its next start.\n",
                     index);
        FAIRFS_RETURN_IF_ERROR(RestoreMetadata(*config, arguments->index, arguments->path));
        fmt::print("Restored metadata server {}. Start all servers, then run `fairfs metadata attach`.\n",
                   arguments->index);
        return {};
      });

  metadata.AddSubcommand("attach", "Finish a restore: find the disks that hold the data")
      .AddOption("--force", arguments->is_forced, "Give up any data that only offline disks hold")
      .AddOption("--drained-server", arguments->drained_servers,
                 "The indexes of storage servers that have been drained and switched off")
      .AddOption("--adopt-disk", arguments->adopted_disks,
                 "The uuids of disks that an earlier release added to this file system after the backup")
      .SetAction([arguments](const GlobalOptions& options) {
        return Attach(options, arguments->is_forced, *arguments);
      });

  metadata.AddSubcommand("accept-loss", "Give up the metadata changes that only absent servers hold")
      .SetAction([](const GlobalOptions& options) -> Result<void> {
        const auto client = AdminClient::Connect(options.config_path);
        if (!client) return ForwardError(client);
        FAIRFS_RETURN_IF_ERROR(RestartMetadataLog(**client));
        fmt::print(
            "The metadata has a leader. Waiting for the disks, as `fairfs metadata attach --force` does.\n");
        // The administrator has not declared any disk drained or lost.
        return Attach(options, /*is_forced=*/true, {.keeps_offline_disks = true});
      });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
