// fairfs client list | evict
#include <thread>

#include "cli/commands.h"
#include "cli/option_values.h"
#include "cli/path_text.h"
#include "cluster/admin_client.h"
#include "common/user_name.h"
#include "protocol/client_messages.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 500ms;

const char* FormatState(ClientState state) {
  if (state == ClientState::kActive) return "active";
  return state == ClientState::kRetained ? "retained" : "evicting";
}

std::string FormatFileCount(uint32_t count) {
  return fmt::format("{}{}", count, count == kMaxListedFileCount ? "+" : "");
}

Result<void> PrintClients(const GlobalOptions& options) {
  const auto admin = AdminClient::Connect(options.config_path);
  if (!admin) return ForwardError(admin);
  constexpr std::string_view kRow = "{:>20} {:<8} {:>6} {:>5} {:>6} {:<12} {}\n";
  for (ListClientsRequest request;;) {
    const Result<ListClientsReply> page = (*admin)->CallLeader(request);
    if (!page) return ForwardError(page);
    if (request.first_id == ClientId{})
      fmt::print(kRow, "ID", "STATE", "IDLE_S", "OPEN", "LOCKED", "USER", "PROCESS");
    for (const ClientStatus& client : page->clients) {
      fmt::print(kRow, client.id, FormatState(client.state), client.idle_time / 1s,
                 FormatFileCount(client.handle_count), FormatFileCount(client.locked_file_count),
                 EscapeText(GetUserName(client.uid)),
                 client.description.empty() ? "-" : EscapeText(client.description));
    }
    if (!page->next_id) return {};
    request.first_id = *page->next_id;
  }
}

Result<void> EvictClient(const GlobalOptions& options, ClientId client, bool is_powered_off) {
  const auto admin = AdminClient::Connect(options.config_path);
  if (!admin) return ForwardError(admin);
  FAIRFS_RETURN_IF_ERROR(
      (*admin)->CallLeader(EvictClientRequest{.client = client, .is_powered_off = is_powered_off}));
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<ListClientsReply> page = (*admin)->CallLeader(ListClientsRequest{.first_id = client});
    if (!page) return ForwardError(page);
    const auto status = std::ranges::find(page->clients, client, &ClientStatus::id);
    // A client that still runs begins its next session at once.
    if (status == page->clients.end() || status->state == ClientState::kActive) return {};
    if (status->state == ClientState::kRetained) {
      return MakeError(
          ErrorCode::kUnavailable,
          "the eviction of client {} waits for storage servers; if its node is off, add --powered-off",
          client);
    }
  }
}

void RegisterCommands(Command root) {
  struct EvictArguments {
    std::string client;
    bool is_powered_off = false;
  };
  const auto arguments = std::make_shared<EvictArguments>();
  const Command client = root.AddSubcommand("client", "Show and end the sessions of mounts and programs");
  client.AddSubcommand("list", "Show each session, with its numbers of open and locked files")
      .SetAction(PrintClients);
  client.AddSubcommand("evict", "End a session and its locks, and wait until the client cannot rely on them")
      .AddRequiredOption("ID", arguments->client, "From `fairfs client list`")
      .AddOption("--powered-off", arguments->is_powered_off,
                 "The client's node is off; needed for a retained session")
      .SetAction([arguments](const GlobalOptions& options) -> Result<void> {
        uint64_t id = 0;
        FAIRFS_RETURN_IF_ERROR(
            ParseOption("ID", OptionalText(arguments->client), ParseInteger<uint64_t>, id));
        return EvictClient(options, ClientId{id}, arguments->is_powered_off);
      });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
