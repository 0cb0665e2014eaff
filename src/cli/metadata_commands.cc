// fairfs metadata backup | restore
#include <memory>

#include "cli/commands.h"
#include "common/parse.h"
#include "metadata/backup.h"

namespace fairfs {
namespace {

struct Arguments {
  std::string path;
  uint32_t index = 0;
};

void RegisterCommands(Command root) {
  const Command metadata = root.AddSubcommand("metadata", "Back up and restore the metadata");
  const auto arguments = std::make_shared<Arguments>();

  metadata.AddSubcommand("backup", "Write a consistent copy of a running cluster's metadata to a file")
      .AddRequiredOption("FILE", arguments->path, "The new backup file")
      .SetAction([arguments](const GlobalOptions& options) -> Result<void> {
        const Result<ClusterConfig> config = LoadClusterConfig(options.config_path);
        if (!config) return ForwardError(config);
        const Result<uint64_t> size = BackUpMetadata(*config, arguments->path);
        if (!size) return ForwardError(size);
        fmt::print("Wrote {} to {}\n", FormatSize(*size), arguments->path);
        return {};
      });

  metadata.AddSubcommand("restore", "Load a backup into a stopped metadata server and an empty etcd")
      .AddRequiredOption("FILE", arguments->path, "The backup file")
      .AddOption("--index", arguments->index, "This host's metadata server, as an index in the cluster file")
      .SetAction([arguments](const GlobalOptions& options) -> Result<void> {
        const Result<ClusterConfig> config = LoadClusterConfig(options.config_path);
        if (!config) return ForwardError(config);
        FAIRFS_RETURN_IF_ERROR(RestoreMetadata(*config, arguments->index, arguments->path));
        fmt::print("Restored metadata server {}. Start all metadata servers, then the storage servers.\n",
                   arguments->index);
        return {};
      });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
