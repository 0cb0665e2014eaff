// The client that the file and job commands use.
#pragma once

#include "cli/commands.h"
#include "fairfs/client.h"

namespace fairfs {

// Fails within seconds, and not after the library's timeout, if no metadata leader answers.
Result<std::unique_ptr<Client>> ConnectClient(const GlobalOptions& options, uint32_t thread_count = 1);

using ClientAction = std::function<Result<void>(Client&)>;

// Returns an action that connects and then runs `action`.
CommandAction MakeClientAction(ClientAction action);

// Returns `text` with control characters and backslashes escaped, so that a name cannot drive the terminal.
std::string EscapeText(std::string_view text);

// Adds `path` to the message of a failed `result`, unless the message already has it, and the usual
// words for a full file system.
template <typename T>
Result<T> AddPathToError(const std::string& path, Result<T> result) {
  if (!result && result.error().code == ErrorCode::kNoSpace) {
    result.error().message.insert(0, "No space left on device: ");
  }
  if (!result && result.error().message.find(path) == std::string::npos) {
    result.error().message = fmt::format("{}: {}", EscapeText(path), result.error().message);
  }
  return result;
}

std::string JoinPath(const std::string& directory, const std::string& name);
// Returns the last component of `path`, ignoring trailing slashes. It is empty for the root.
std::string GetBaseName(std::string_view path);

}  // namespace fairfs
