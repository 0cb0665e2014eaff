// fairfs key generate
#include <memory>

#include "cli/commands.h"
#include "common/cluster_config.h"
#include "security/cluster_key.h"

namespace fairfs {
namespace {

Result<void> GenerateKey(const GlobalOptions& options, std::string path) {
  if (path.empty()) {
    const Result<ClusterConfig> config = LoadClusterConfig(options.config_path);
    if (!config) return ForwardError(config);
    if (!config->security.is_enabled()) {
      return MakeError(ErrorCode::kInvalidArgument, "{} sets security.enabled = false", options.config_path);
    }
    path = config->security.key_file;
  }
  FAIRFS_RETURN_IF_ERROR(ClusterKey::Generate().Save(path));
  fmt::print(
      "{0}: secret; copy it to servers and to hosts that mount as root\n{0}{1}: public; copy it to every "
      "host\n",
      path, kPublicKeySuffix);
  return {};
}

void RegisterCommands(Command root) {
  auto path = std::make_shared<std::string>();
  root.AddSubcommand("key", "Manage the cluster key")
      .AddSubcommand("generate", "Create a cluster key and its public key; never replaces a key")
      .AddOption("PATH", *path, "The new key file; default: security.key_file of the cluster file")
      .SetAction([path](const GlobalOptions& options) { return GenerateKey(options, *path); });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
