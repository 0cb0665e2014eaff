// Access to the internals of a public Client, for the commands that need more than its interface.
#pragma once

#include "client/client_runtime.h"

namespace fairfs {

// `client` must come from Client::Connect.
// The leader takes an empty path for its base directory, which a caller with an unset variable does not mean.
Result<void> CheckPathIsNotEmpty(std::string_view path);

ClientRuntime& GetRuntime(Client& client);
// Returns a client that shares the connections of `client`, and whose relative paths start at `directory`.
std::unique_ptr<Client> CreateRelativeClient(Client& client, FileId directory);
// As Client::Open and Client::List, for a path that may be relative to an inode.
Result<std::unique_ptr<File>> OpenFile(Client& client, OpenRequest request, const CallOptions& options);
Result<std::vector<DirectoryEntry>> ListDirectory(Client& client, PathReference path,
                                                  const CallOptions& options);

}  // namespace fairfs
