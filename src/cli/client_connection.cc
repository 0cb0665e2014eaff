#include "cli/client_connection.h"

#include "cli/allocation_failure.h"
#include "common/units.h"

namespace fairfs {
namespace {

// Long enough for the election of a leader.
constexpr Duration kConnectTimeout = 15s;

}  // namespace

Result<std::unique_ptr<Client>> ConnectClient(const GlobalOptions& options, uint32_t thread_count) {
  InstallAllocationFailureHandler();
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

}  // namespace fairfs
