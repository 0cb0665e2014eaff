// fairfs maintenance start and end
#include "cli/commands.h"
#include "cli/option_values.h"
#include "cluster/admin_client.h"
#include "protocol/maintenance_messages.h"
#include "protocol/metadata_messages.h"

namespace fairfs {
namespace {

constexpr Duration kRequestTimeout = 15s;

struct OutageArguments {
  std::optional<uint32_t> server;
  OptionalText rack;
  OptionalText duration;
};

Result<void> SetMaintenance(const GlobalOptions& options, const OutageArguments& arguments, bool is_start) {
  SetMaintenanceRequest request{.duration = is_start ? 4h : 0h};
  FAIRFS_RETURN_IF_ERROR(ParseOption("--for", arguments.duration, ParseAge, request.duration));
  if (is_start && request.duration == 0s)
    return MakeError(ErrorCode::kInvalidArgument, "--for must be above zero");
  if ((arguments.server && arguments.rack) || (is_start && !arguments.server && !arguments.rack))
    return MakeError(ErrorCode::kInvalidArgument, "give either --server or --rack");
  const auto client = AdminClient::Connect(options.config_path);
  if (!client) return ForwardError(client);
  const Result<ClusterStatus> status = (*client)->CallLeader(GetClusterStatusRequest{}, kRequestTimeout);
  if (!status) return ForwardError(status);
  for (const DiskInfo& disk : status->map.disks) {
    if ((is_start ? disk.mode != DiskMode::kRemoved : disk.maintenance_end_time.has_value()) &&
        arguments.server.value_or(disk.server.value) == disk.server.value &&
        arguments.rack.value_or(disk.failure_domain) == disk.failure_domain)
      request.disks.push_back(disk.id);
  }
  if (is_start && request.disks.empty()) {
    return MakeError(ErrorCode::kNotFound, "{} has no disk in use",
                     arguments.server ? fmt::format("server {}", *arguments.server)
                                      : "rack " + arguments.rack.value_or(""));
  }
  FAIRFS_RETURN_IF_ERROR((*client)->CallLeader(request, kRequestTimeout));
  if (is_start) {
    fmt::print("{} disks are in maintenance for {} minutes\n", request.disks.size(),
               std::chrono::ceil<std::chrono::minutes>(request.duration).count());
  } else {
    fmt::print("{} disks have left maintenance\n", request.disks.size());
  }
  return {};
}

void RegisterCommands(Command root) {
  const auto arguments = std::make_shared<OutageArguments>();
  const Command maintenance =
      root.AddSubcommand("maintenance", "Postpone the copying of data during a planned outage");
  for (const bool is_start : {true, false}) {
    const Command command = is_start ? maintenance.AddSubcommand("start", "Start or extend a maintenance")
                                     : maintenance.AddSubcommand("end", "End one maintenance, or all");
    command.AddOption("--server", arguments->server, "The index of a storage server")
        .AddOption("--rack", arguments->rack, "All storage servers of this failure domain")
        .SetAction([arguments, is_start](const GlobalOptions& options) {
          return SetMaintenance(options, *arguments, is_start);
        });
    if (is_start)
      command.AddOption("--for", arguments->duration, "It ends by itself after this time; default 4h");
  }
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
