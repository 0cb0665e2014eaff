// Access to the internals of a public Client, for the commands that need more than its interface.
#pragma once

#include "client/client_runtime.h"

namespace fairfs {

// `client` must come from Client::Connect.
ClientRuntime& GetRuntime(Client& client);

}  // namespace fairfs
