// fairfs daemon storage|metadata|etcd
#include <memory>

#include "cli/commands.h"
#include "cluster/etcd_member.h"
#include "cluster/local_cluster.h"
#include "metadata/metadata_server.h"
#include "storage_server/storage_server.h"

namespace fairfs {
namespace {

struct DaemonArguments {
  DaemonId daemon;
  bool is_bootstrap = false;
};

Result<void> RunDaemon(const GlobalOptions& options, const DaemonArguments& arguments) {
  const Result<ClusterConfig> config = LoadClusterConfig(options.config_path);
  if (!config) return ForwardError(config);
  const auto [kind, index] = arguments.daemon;
  FAIRFS_RETURN_IF_ERROR(CheckDaemonId(*config, arguments.daemon));
  if (kind == DaemonKind::kEtcd) return RunEtcdMember(*config, index, arguments.is_bootstrap);
  if (kind == DaemonKind::kMetadata) return RunMetadataServer(*config, index);
  return RunStorageServer(*config, ServerId{index});
}

void RegisterCommands(Command root) {
  const Command daemon = root.AddSubcommand("daemon", "Run one server of the cluster file in the foreground");
  for (const DaemonKind kind : {DaemonKind::kStorage, DaemonKind::kMetadata, DaemonKind::kEtcd}) {
    auto arguments = std::make_shared<DaemonArguments>(DaemonArguments{{kind}});
    const std::string name(GetKindName(kind));
    const Command command = daemon.AddSubcommand(name, fmt::format("Run one [[{}]] entry", name));
    command.AddRequiredOption("--index", arguments->daemon.index, "The entry's index, counted from 0")
        .SetAction([arguments](const GlobalOptions& options) { return RunDaemon(options, *arguments); });
    if (kind == DaemonKind::kEtcd) {
      command.AddOption(
          "--bootstrap", arguments->is_bootstrap,
          "Start from an empty directory without a quorum; only for a new cluster's first start");
    }
  }
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
