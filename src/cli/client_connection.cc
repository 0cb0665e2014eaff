#include "cli/client_connection.h"

#include <absl/strings/escaping.h>

#include "common/units.h"

namespace fairfs {
namespace {

// Long enough for the election of a leader.
constexpr Duration kConnectTimeout = 15s;

}  // namespace

Result<std::unique_ptr<Client>> ConnectClient(const GlobalOptions& options, uint32_t thread_count) {
  Result<std::unique_ptr<Client>> client = Client::Connect({options.config_path, options.job, thread_count});
  if (client) FAIRFS_RETURN_IF_ERROR((*client)->Stat("/", false, {.timeout = kConnectTimeout}));
  return client;
}

CommandAction MakeClientAction(ClientAction action) {
  return [action = std::move(action)](const GlobalOptions& options) -> Result<void> {
    const Result<std::unique_ptr<Client>> client = ConnectClient(options);
    if (!client) return ForwardError(client);
    return action(**client);
  };
}

std::string EscapeText(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    escaped += byte < ' ' || byte == 0x7f || byte == '\\' ? absl::CHexEscape({&character, 1})
                                                          : std::string(1, character);
  }
  return escaped;
}

std::string JoinPath(const std::string& directory, const std::string& name) {
  return directory.empty() || directory.ends_with('/') ? directory + name : directory + '/' + name;
}

std::string GetBaseName(std::string_view path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  return std::string(path.substr(path.rfind('/') + 1));
}

}  // namespace fairfs
