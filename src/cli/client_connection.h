// The client that the file and job commands use.
#pragma once

#include "cli/commands.h"
#include "cli/path_text.h"
#include "fairfs/client.h"

namespace fairfs {

// Fails within seconds, and not after the library's timeout, if no metadata leader answers.
Result<std::unique_ptr<Client>> ConnectClient(const GlobalOptions& options, uint32_t thread_count = 1);

using ClientAction = std::function<Result<void>(Client&)>;

// Returns an action that connects and then runs `action`.
CommandAction MakeClientAction(ClientAction action);

}  // namespace fairfs
