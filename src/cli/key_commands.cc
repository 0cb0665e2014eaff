// fairfs key generate
#include <unistd.h>

#include <memory>

#include "cli/commands.h"
#include "common/cluster_config.h"
#include "security/cluster_key.h"

namespace fairfs {
namespace {

// With `is_new` false, only the node key is written.
Result<void> WriteKeys(const GlobalOptions& options, std::string path, bool is_new) {
  if (path.empty()) {
    const Result<ClusterConfig> config = LoadClusterConfig(options.config_path);
    if (!config) return ForwardError(config);
    if (!config->security.is_enabled()) {
      return MakeError(ErrorCode::kInvalidArgument, "{} sets security.enabled = false", options.config_path);
    }
    path = config->security.key_file;
  }
  const std::string node_path = path + std::string(kNodeKeySuffix);
  if (is_new && access(path.c_str(), F_OK) != 0 && access(node_path.c_str(), F_OK) == 0) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "{} belongs to an existing cluster key; remove it to replace that key", node_path);
  }
  const Result<ClusterKey> key = is_new ? ClusterKey::Generate() : ClusterKey::Load(path);
  if (!key) return ForwardError(key);
  if (is_new) FAIRFS_RETURN_IF_ERROR(key->Save(path));
  FAIRFS_RETURN_IF_ERROR(key->SaveNodeKey(path));
  fmt::print(
      "{0}: secret; copy it to servers and administration hosts\n{0}{1}: secret; copy it to hosts that mount "
      "as "
      "root\n{0}{2}: public; copy it to every host\n",
      path, kNodeKeySuffix, kPublicKeySuffix);
  return {};
}

void RegisterCommands(Command root) {
  auto path = std::make_shared<std::string>();
  const Command key = root.AddSubcommand("key", "Manage the cluster key");
  key.AddSubcommand("generate", "Create a cluster key, its node key and its public key; never replaces a key")
      .AddOption("PATH", *path, "The new key file; default: security.key_file of the cluster file")
      .SetAction([path](const GlobalOptions& options) { return WriteKeys(options, *path, /*is_new=*/true); });
  key.AddSubcommand("derive", "Write the node key of an existing cluster key")
      .AddOption("PATH", *path, "The key file; default: security.key_file of the cluster file")
      .SetAction(
          [path](const GlobalOptions& options) { return WriteKeys(options, *path, /*is_new=*/false); });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
